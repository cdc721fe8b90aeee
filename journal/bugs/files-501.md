# files-501: two jobs from one workstation lost rows of a database and lines of a log

An artist started two shots with a ticket, from a machine with no node. They kept 31 of the 60 rows that they had committed to one database in WAL mode, and half the lines that they appended to one log. Both gave status 0.

**Found by** an independent test of the clients.

**Cause.** Claims for locks and the keepers of logs were shared by the jobs that had begun on one machine. A client with a ticket calls a node at random, so its jobs begin on different ones.

**Fix.** A job whose client is on another machine carries that machine's host name, which takes the place of its home for this. It is kept in the job's environment as `VP_SUBMITTED_ON`, so a detached job's later attempts have it too ([files-505](files-505.md)).

**Tests.** `two-jobs-from-one-workstation-keep-their-rows-in-one-wal-database` and `two-jobs-from-one-workstation-append-to-one-log`.

**Cost.** `Job` has a new field, so the messages that carry one have changed. The registrar for a workstation is the first node of the next machine by name, which may be the same for all of them,
and their jobs' first claims and appends wait while that node is silent. Such a job no longer shares with those that were submitted on the machine where it happened to begin.
