# operator-3012: a drain never names a tied script that runs short commands

`vp drain` is silent until its timeout, and gives 75, if a script that cannot move keeps running short commands.

**Found by** an independent test of the operator's tools.

**Cause.** `Drain::move_processes` (`balance/drain.cc`) believes a process stuck only after three refusals, 600 ms, and there is always a younger child.

**Open.** The case `drain-names-a-tied-script-that-runs-short-commands` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
