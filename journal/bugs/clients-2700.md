# clients-2700: a filter that selects and reads a byte takes its withheld stdin for empty

Found by an independent test of the mend of [clients-2208](clients-2208.md), which has caused it. **Open.**

It leaves an empty picture, with status 0, as in release 0.3.0.

**Cause.** That is how ffmpeg looks for a key, so the read gets EINTR, and this filter stops at any error. That mend stays, since without it every ffmpeg in a loop is ended.

**Test.** `frame-that-selects-and-reads-a-byte-makes-no-empty-picture`.

**Mended for a poll that waits.** Only a read after a poll with no time to wait is interrupted now. A program that would wait for its stdin wants input, and is ended.
A filter whose poll does not wait is still open: `frame-that-glances-and-reads-a-byte-makes-no-empty-picture`. [night-2102](night-2102.md) says why.
