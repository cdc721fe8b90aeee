# security-605: many watchers of events made a node deaf

One user with 1,900 connections that watched events, and a job that moved many processes, held up every other job on that node for about 25 s.

**Found by** an independent attack with an ordinary account.

**Cause.** Each event is written once for each watcher, in a turn that is charged to nobody.

**Fix.** One user may watch 16 times on a node. A further call fails with status 75, and says why.

**Test.** `many-watchers-of-events-hold-up-no-other-job`.
