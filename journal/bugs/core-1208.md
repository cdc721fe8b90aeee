# core-1208: `waitpid` reported an old stop after SIGKILL

**Found by** an independent test of the core, for 83 of 100 children.

**Cause.** The parent's table kept a stop, or a continuation, until the exit's report replaced it.

**Fix.** A process that has ever been stopped reports its SIGKILL at once, and the parent drops that news. The `kill` returns only after that, as it does for SIGCONT.
A wave waits for those reports in its own round, since one more round would slow every SIGKILL. To clear the news in the parent's own `kill` would have missed other senders.

**Tests.** `killed-child-is-not-reported-as-stopped` and `killed-group-is-not-reported-as-stopped`.

**Cost.** `Report` has a new field. The return of such a `kill` waits for the parent's node, though the death does not. Nor does a SIGKILL to a whole job.
