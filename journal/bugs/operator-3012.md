# operator-3012: a drain never names a tied script that runs short commands

`vp drain` is silent until its timeout, and gives 75, if a script that cannot move keeps running short commands.

**Found by** an independent test of the operator's tools.

**Cause.** `Drain::move_processes` (`balance/drain.cc`) believes a process stuck only after three refusals, 600 ms, and there is always a younger child.

**Fix.** What a job begins after one of its processes is stuck is still tried, but not waited for. While any process is stuck, new streams do not put off the naming of streams.

**Tests.** `drain-names-a-tied-script-that-runs-short-commands` and `drain-names-a-tied-script-that-runs-short-pipelines`.

**Cost.** None. The drain gives 1 in any case while that process is there.
