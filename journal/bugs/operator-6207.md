# operator-6207: a log that reaches a machine's own disk through a link is written elsewhere

Found by an independent test of the settings.

If `--output` reaches `local_places` through a link, the job writes it on another machine's disk, and `vp logs` prints nothing and gives 0.

**Cause.** `vp run` sends the path with its links (`cli/run.cc:206`), and `JobService::create` (`daemon/job_service.cc:502`) compares only that text with the places. Arguments are resolved first.

**Release.** It fails on 0.3.0 too.

**Fix.** [A local place is always the submitting machine's](../local-places.md), so the job goes home to open its log. The client also sends the path with no links, for the job's record.

**Test.** `logs-has-the-output-of-a-shot-whose-log-is-local-through-a-link`.
