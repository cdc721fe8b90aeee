# room-201: `need --retry` ran on an empty `<(...)`, or added to a half-written file

With no move at all, the next attempt found an empty pipe on a descriptor other than stdin, and an encoder that had gone back to fill in its header left `HEADbody????bodytail`. The job gave 0.

**Found by** an independent test of room and retries.

Only stdin was watched among pipes, and only read-only files among the rest. Now every pipe that can be read is, unless `need` holds its write end too, as with a job server; so is a file that is open for both reading and writing.
The call that cuts stdout back did nothing, in silence, if the file's size was not what had been written. It now fails, and forbids the retry, unless the file appends or another has plainly written more at its end.

The cases are `retried-need-does-not-run-on-an-empty-process-substitution` and `retried-encoder-that-fills-in-its-header-starts-afresh`. The cost is a call on each such stream before an attempt, and fewer retries.
The job's own stdout and terminal are streams to `need`, whatever they are to the client ([streams-16](streams-16.md)), so a lost attempt's lines stay there, and a line that it had read from the terminal must be typed again.

At first it also failed when another opening had appended to the file, as with `>log 2>>log`. An independent attack on the fix found that. The case is `frame-whose-log-has-another-writer-is-tried-again`.
