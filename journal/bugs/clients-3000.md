# clients-3000: a folder's lock was lost by a move or a placement

Found by an independent test of the clients. After `exec 9<folder; flock 9`, the script had no lock if it or its `flock` had moved, or had begun on another node.

**Cause.** A move opens a folder anew even if another process shares that opening. `flock` then locked its own, which ended with it.

**A fix that failed.** [It](../paths/shared-folder-stays-home.patch) left a shared folder at its home, as a shared file is, and so harmed every inherited folder that is never locked (guards-3700 to -3703).

**Fix.** The folder is still opened anew. But if the first opening was shared, it also goes along as a stream, which only `flock` uses: the caller goes to its home, and locks it there. Forks, later moves and `need` pass it on.
To remember only a node and a number would not do, since the script may have left too, and then nothing keeps the opening.

**Cost.** Closes are not trapped, so the agent looks at each such descriptor ten times a second, and at each fork, `flock` and exit. A lock can outlast a `close` by that long.
A process that cannot go to the home, or whose home has failed, gets `ENOLCK`, and the job fails.

**Tests.** `folders-lock-holds-after-its-waiter-is-moved`, `folders-lock-holds-if-flock-is-placed-elsewhere` and `folders-lock-is-one-for-all-who-share-its-opening`.
