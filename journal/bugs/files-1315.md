# files-1315: closing a locked stdout flushed nothing

Found by an independent test of the mends to shared files. Whoever took the lock next read old bytes.

**Cause.** A program's closes were trapped if it began with a far file, unless that was only a standard stream. Most frames have such a log, and to trap all their closes would slow them.

**Fix.** A program that begins with a far file has its closes trapped under each number that is watched, and so under its copies too.

**Cost.** One stop for each such close, and for `close_range`.

**Test.** `frame-that-closes-its-locked-output-has-flushed-its-files`.
