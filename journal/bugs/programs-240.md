# programs-240: F_GETLK gave PID 0 for the job's own frame on another machine

A program that meant to kill a lock's holder so killed its own group.

**Found by** a review of the differences from Linux that the documents admitted.

A claim says only which node has a lock. The job's agents are now asked which program has a record lock on that path. If none has, and the claim still stands, the lock is an open file's, and has PID -1 as on Linux.

Test: `lock-names-its-holder-on-another-machine`. Such an answer costs a listing of the job, and gives `ENOLCK` if that cannot be had.
