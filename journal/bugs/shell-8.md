# shell-8: a trap ended `while read` in the middle of a file

With a CHLD trap set, a loop started 540 of 3,000 frames and ended with 0. A signal ended any read that was blocked, and a read is also blocked while
a loan or a debt is settled, although there is data.

**Found by** an independent review of version 0.2.0 (f0d7619).

A home's answer now says whether it is only held up. A shell's read that has been woken looks for data before it heeds a signal. If a read is
interrupted while it is held up, or its stream is a regular file, the trap runs and `read` goes on. It fails only if the stream had nothing for it.

Tests: `read-loop-gets-every-line-while-traps-run` and `read-loop-of-a-far-child-gets-every-line-while-traps-run`.
