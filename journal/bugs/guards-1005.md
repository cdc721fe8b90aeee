# guards-1005: long names of outputs took a daemon's memory

Found by an independent test of the guards between users. 600 needs with an `-o` of 8 MB took 3 GB.

**Cause.** Three copies were charged to nobody: the waiting need's, the pledge, and the one that is kept so that a need which cannot start may go back to the queue.

**Fix.** All are charged. A need with long names fails if its user's account is full.

**Tests.** `running-needs-with-long-outputs-kill-no-node`, `needs-with-long-outputs-that-start-elsewhere-kill-no-node`.
