# files-1101: a frame that inherited a lock, and closed it, had not flushed its files

Found by reading, beside [files-1012](files-1012.md).

The next holder of the lock read the old bytes, with status 0.

**Cause.** Closes were trapped only from a program's own lock on. One that started with a locked descriptor had no such filter, and one that moved lost it.

**Fix.** The filter outlasts a move. A program also starts with it if it is given a locked file, or a far file under a number above 2.

**Test.** `frame-that-inherits-a-lock-and-closes-it-has-flushed-its-files`.

**Cost.** Such a program's closes stop for the agent.
