# night-1304: a script that had handled a stopped daemon's loss was run again

It published its shot twice.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [operator-1002](operator-1002.md) ran a job again for any need that a stopping daemon ended.

**Fix.** It is run again only if it fails, or passed over that need's status. See [the decision](../lost-work.md#who-has-heard).

**Not mended.** A real shell's `wait PID` cannot be told from its bare `wait`, so `need a & wait $! || need b` in bash is still run again.

**Cost.** A real program that is given the status of a need in the foreground, and ignores it, gives its own status, as after a crash.

**Tests.** `finished-job-is-not-run-again-for-a-loss-that-it-handled`, `job-is-run-again-only-for-a-loss-that-it-did-not-handle`.
