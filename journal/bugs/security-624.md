# security-624: a job's needs were charged to nobody

One user's 4,500 sleeping jobs, each with 64 `--need` options of 1 KB, took a daemon to 2 GiB, and other users' processes died with it.

**Found by** an independent test of the operator's tools.

**Cause.** Each node of a job keeps its description, and the parsed needs took up to 500 KB that no account counted.

**Fix.** For as long as a node has a part of a job, the job's user is charged there for the needs, and for the description's other lists and names that a client chooses. Starts and moves are then refused as for any other use of memory.

**Test.** `jobs-with-many-needs-kill-no-node`.

**Again, through agents.** The link to a job's agent has a second copy of the description, which was not counted. The case's jobs had needed no agent until `sleep` began to heed `PATH`, and it then failed 2 runs of 4. The description is now charged twice.
