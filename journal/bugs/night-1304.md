# night-1304: a script that has handled a stopped daemon's loss is run again

It publishes its shot twice.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [operator-1002](operator-1002.md) runs a job again for any need that a stopping daemon ends.

**Open.** We ran it again [only if it failed, or passed over that status](../paths/rerun-only-for-a-status-passed-over.patch). Many scripts then [gave 0 with no frame](night-2500.md), and that was undone.

**Test.** `finished-job-is-not-run-again-for-a-loss-that-it-handled`.

**No rule was found.** `need a || need b` makes up for the loss if `b` renders the frame, and does not if `b` sends a mail. Both scripts test the status, run a need that succeeds, and give 0. Only outputs could tell them apart, and these needs name none.

**An independent reading of the argument.** It holds only in that nothing which a script does shows whether it made up for the loss. The contract treats a daemon's stop like a drain's deadline, and asks for a rerun only if no parent was left to hear, so it is the guide's upgrade that needs this one. Left to try is to have the operator mark a stop of the whole farm, and to run such jobs again only then.
