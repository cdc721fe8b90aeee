# night-3406: a renderer that waits a moment for a key is ended

Found by an independent test of the mend of [clients-2700](clients-2700.md), which has caused it. **Open.**

Under `need -o`, in a loop over a list, a renderer that waits a millisecond for a key is ended with status 1.

**Cause.** `only_glances` (`native/calls/waiting.cc`) allows only a wait of 0.

**Why that mend stays.** This fails aloud, and the filter made an empty picture in silence. Any limit on the wait would be one more guess.

**Test.** `frame-that-waits-a-moment-for-a-key-runs-in-a-loop-over-a-list`.

**Two more rules, neither built.** If a poll with a deadline timed out, the filter of clients-2700 would make an empty picture after its 10 s. If its read were interrupted, and only a program that never polls again were ended, a filter that tries twice would do so too.
