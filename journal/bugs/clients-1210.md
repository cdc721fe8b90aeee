# clients-1210: a job ran again after a kill between two attempts

`vp run --retry` was stopped by Ctrl-Z, and its node failed. `vp kill --job` said "no such process", and after `fg` the job ran again.

**Found by** an independent test of the clients.

**Cause.** A rerun that a client still owed did not count as pending.

**Fix.** It does, so the kill succeeds and calls it off.

**Test.** `kill-between-two-attempts-ends-a-foreground-job`.
