# clients-405: Ctrl-C did not reach the job while vp blocked in a call of its own

`vp` holds its signals in order to relay them, so it relayed none while it was blocked. There were three ways.

**Found by** an independent test of the clients.

| It was blocked in | Fix | Case |
|---|---|---|
| a message of its own, to a pager that was not reading | `WarningQueue` keeps the message until stderr has room | `ctrl-c-works-after-a-notice-that-nobody-reads` |
| reading a detached job's log on a stalled file server | `FollowedFile` copies it in a thread | `ctrl-c-works-while-an-attached-jobs-log-stalls` |
| a write to a full pseudo-terminal that does not control it | It opens that terminal again, with `O_NONBLOCK` | `ctrl-c-works-while-a-terminal-that-is-not-the-clients-own-is-full` |

**Cost.** `vp attach` of a detached job starts a thread ten times a second.

By reading, `vp` can still block in a write to a pseudo-terminal that it may not open. `vp web` reads the end of a log in its own loop.
