# files-71: a frame that outwaited a WAL database still failed its job

A frame that could not move was told after 20 s that a database was locked. SQLite tried again and got in, and all rows were there, but the job ended with status 1.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md).

**Fix.** The process remembers which databases it was refused, also through a move. The job fails only if it ends, or executes another program, without having got in.

**Shown by** `frame-that-outwaits-a-wal-database-succeeds`, which also has a frame that gives up in silence.

**Cost.** A program that passes over "database is locked" for one statement, and gets in for a later one, no longer fails its job. A real program's image has one more field.
