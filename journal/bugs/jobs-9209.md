# jobs-9209: `vp` said that a job would end by itself, and it ran on

After two Ctrl-Cs on a machine that was itself cut off.

**Found by** an independent test of the core.

**Cause.** Its node found all others silent, and the kill existed only there.

**Fix.** The node answers only once the kill is on the job's record, from where a coordinator takes it up.

**Cost.** That exit waits for one write.

**Test.** `job-that-is-said-to-end-by-itself-after-two-ctrl-cs-does`.
