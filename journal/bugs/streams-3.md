# streams-3: the agent's periodic flush swallowed a program's write error

A file server may report a refused write to one close only. The agent closed a copy of each program's stdout once a second, and ignored the result.

**Found by** an independent review of version 0.2.0 (f0d7619).

The error of that flush, of the agent's own close of a file, and of the flush before a file's record is sent or its home moves, is now a notice that forbids
success.

Test: the case `slow-program-hears-of-a-write-error-at-close`, on FUSE. The program's own close may still succeed; the job does not. An error that comes only
after the job has ended is not told. It cost nothing.
