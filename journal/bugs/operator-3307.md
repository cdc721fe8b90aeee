# operator-3307: a sole etcd member with a damaged log drops its last records

Found by an independent test of the mend of [operator-2212](operator-2212.md), which brought it.

The power failed just after `vp wait` gave 7, and one bit of the log was wrong. The farm started, and gave 137. Before the mend, etcd refused to start.

**Cause.** `make_safe_to_start` (src/cli/guard/guard.cc:219) takes a log with a bad checksum for one that was copied early. It restores the database, which lags the log by up to 100 ms, and deletes the log.

**Fix.** A sole member is restored only if its log ends cleanly. Otherwise it is refused, and its files are left.

**Test.** `only-etcd-member-with-a-damaged-log-gives-no-wrong-status`.
