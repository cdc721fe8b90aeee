# clients-3010: a path that is not UTF-8 is spoilt in the history

Found by an independent test of the clients. **Open.**

A log's path that is not UTF-8 is wrong in `vp frames` and in Python, and `vp web` cannot show that log.

**Cause.** The history stores such bytes as U+FFFD, and `vp web` opens what it has stored.

**Test.** `page-shows-a-log-whose-path-is-not-utf-8`.
