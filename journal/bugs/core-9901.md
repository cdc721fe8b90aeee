# core-9901: a signal is overtaken while a broken link holds a handler

Found by an independent check of the clients' record, three times in ten runs with faults.

USR1, USR1 and USR2 reached a real program's handlers as USR1, USR2 and USR1, though each handler only wrote a line.

**Cause.** The signal gate gave up on a handler after a second, since it might be waiting for the later signal ([programs-1102](programs-1102.md)). It counted the time in which a write or the opening of a log waited for another node.

**Fix.** That time no longer counts: `native/process/hindrance.cc`, and [the decision](../handlers-own-time.md).

**Cost.** While a signal waits behind a handler that has not run, each look reads `/proc/TID/syscall`, at most ten times a second once the wait is long. A caught signal can now wait longer behind a handler that writes to a slow reader.

**What remains.** SIGINT and signals with no handler still pass after a second, and TERM, HUP and QUIT after 10 s, so that a job can be ended during an outage.

**Test.** `signals-keep-their-order-while-a-broken-link-holds-a-handler`, `signals-keep-their-order-while-a-handler-waits-for-its-logs-keeper`.
