# guards-9463: a removed account's job was run again, unless the first coordinator had had the account

It also kept the groups that its user had lost. This is what [night-2700](night-2700.md) and [guards-1002](guards-1002.md) had left.

**Found by** an independent reading of the known bugs.

**Cause.** Only the first coordinator looked at accounts, and only at its own machine's. A farm's machines need have none.

**Fix.** If the coordinator does not know a job's user, it asks the node at which the job was submitted. The record names the machine that had the account, and that one is asked before each later attempt.

**Cost.** Two new messages, and a round trip before such an attempt.

**Test.** `job-is-not-run-again-once-its-account-is-removed-on-its-own-machine`.

**What is left.** While that machine is down, a coordinator that does not know the user lets the job go on with its groups. To wait would stop every job whose submitter's machine has crashed, which is the failure that `--retry` is for.
