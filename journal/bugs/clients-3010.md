# clients-3010: a path that is not UTF-8 is spoilt in the history

Found by an independent test of the clients.

A log's path that is not UTF-8 was wrong in `vp frames` and in Python, and `vp web` could not show that log.

**Cause.** The history stores such bytes as U+FFFD, and `vp web` opens what it has stored.

**Fix.** Such a line has one more field, `log_hex`, and so has `vp frames --json`. Readers take the path from that. Earlier releases skip it, and what they stored stays as it is.

**Not chosen.** Lone surrogates in `log`, as Python has them. Strict parsers would refuse the whole listing.

**Tests.** `page-shows-a-log-whose-path-is-not-utf-8` and `python-opens-a-log-whose-path-is-not-utf-8`.
