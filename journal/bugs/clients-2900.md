# clients-2900: a report has lines twice if a frame's log is /dev/stderr

Found by an independent test of the mend of [clients-2500](clients-2500.md), which has caused it. **Open.**

**Cause.** `writes_clients_file` takes any reopened file of the client's for its stdout, so a lost attempt's output is kept. That mend stays, since its bug lost lines.

**Test.** `report-has-no-line-twice-when-a-frames-log-is-dev-stderr` and `report-has-no-line-twice-when-a-frame-appends-to-dev-stderr`.
