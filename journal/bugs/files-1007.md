# files-1007: a log lost lines once its job had appended to 4,096 files

Found by an independent test of the shared files of 0.3.0.

A script noted 5,000 frames in their own logs, and then lost half the lines of the shot's log.

**Cause.** The daemon does not see a real program close a log. To bound its table, it gave up all but 4,096 of a job's, though a program might still have them. Another machine then became the keeper too.

**Fix.** Beyond that number the daemon asks the job's agent about one log after another, and gives up only those that no program has open.
To drop the bound instead would have let one job grow the table, which is swept four times a second, without end.

**Test.** `log-loses-no-line-in-a-shot-with-thousands-of-frame-logs`.

**Cost.** One question to the agent for each log beyond the 4,096th.
