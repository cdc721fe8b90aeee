# clients-262: a write that has returned can still be refused by the client's disk

With `vp run -c 'cat part && rm part' >whole`, if the disk filled within the last megabyte of a large part, `cat` succeeded and the part was removed. So it was for a shell's `echo`.
After a Ctrl-C a stall was enough: a trap's slow write was answered early, the job ended, and `vp run` dropped the bytes after 2 s without progress.

**Found by** reading, while [clients-261](clients-261.md) was fixed, and by an independent attack on that fix.

**Cause.** A shell's writes, and those of a program that writes much, [returned before they reached the client](../../docs/internals/write-behind.md). The next command waited until the client had answered them, but went on whatever became of them.

**Fix.** If the stream led to a regular file when the job began, every write of a real program waits for the file's verdict. So does that of a builtin whose status is a condition, as with `&&` and `if`, or counts for `set -e`.
After a Ctrl-C, `vp run` keeps the bytes of a write that it has answered early until the file has them, or until a second Ctrl-C. It still drops those of a job that only died of the signal.

**Tests.** `part-is-kept-if-the-clients-disk-fills-as-it-is-copied`, `script-sees-that-the-clients-disk-has-refused-its-line` and `trap-keeps-its-part-if-the-clients-server-stalls`.

**Cost.** Each such write is a round trip to the client, and waits while that is stopped or cut off. If a job writes after a Ctrl-C to a log whose server has stalled, the prompt may need a second Ctrl-C.
A client's stream and a call each have a new field in a process's image.

**Open at 2262ee74.** The contract lets a write fail late, and two kinds still do.

- A shell compiles one command at a time, so it cannot know that the next will read `$?`, or that a parent will look at the status. To make every `echo` wait would end this, at a round trip for each line of `vp run shot >log`; that was not built.
  The case is `script-that-reads-the-status-of-echo-sees-the-clients-full-disk`.
- After a Ctrl-C, a write that takes over 20 ms is answered early, and its server may then refuse it. To hold that answer back was tried, and kept a trap that prints a line from running within its grace.
  The case is `trap-keeps-its-part-if-the-clients-server-stalls-and-then-fails`.

By reading, a job that began with a pipe or terminal and is taken over by `vp attach >file` also writes behind as before.

**Mended.** A builtin's status is confirmed with the client before anything reads it. After a Ctrl-C, a write whose server has stalled for half the grace fails, where it used to be told that it had succeeded. [The design](../redirected-files.md) has the rest.
