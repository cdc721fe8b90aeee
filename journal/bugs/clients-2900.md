# clients-2900: a report has lines twice if a frame's log is /dev/stderr

Found by an independent test of the mend of [clients-2500](clients-2500.md), which has caused it.

**Cause.** `writes_clients_file` took any reopened file of the client's for its stdout, so a lost attempt's output was kept. With a `--log` that names a descriptor, it also looked at the descriptors that the log replaces.

**Fix.** A new opening of the client's stderr counts as that stderr, and under `--log` only the named descriptor counts. If the client's stdout and stderr are one file, it cuts nothing back in any case.

**Tests.** `report-has-no-line-twice-when-a-frames-log-is-dev-stderr` and `report-has-no-line-twice-when-a-frame-appends-to-dev-stderr`.
