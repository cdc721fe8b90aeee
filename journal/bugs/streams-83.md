# streams-83: two jobs' appends to one log overwrite each other

Each job has its own keeper for a log. Two jobs that were started on one machine may have them on two, and the file server then loses lines, as NFS does. Both jobs give status 0.

**Still open.** No fix was built. One keeper for all jobs would make a job wait for another's node, and share its fate, which the promise to neighbours forbids between users.
One keeper for each user would do, but registrars, the sweep and drains all count by job. The case is `two-jobs-append-to-one-log-on-the-server`.

A user sees: if two jobs append to one file on NFS at the same time without locking it, lines can be lost, even though both were started on one machine.
