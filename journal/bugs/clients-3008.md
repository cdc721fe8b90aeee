# clients-3008: a detached job finds its redirected list empty

Found by an independent test of the clients.

`vp run --detach ./shot <frames` finds the list empty and gives 0, with no warning.

**Cause.** A detached job's stdin became `/dev/null` unless it was an unread file. Nothing tells a pipe that is meant for the job from a loop's list, so it can be neither read nor refused.

**Fix.** `--input -` [takes the pipe when the job is submitted](../submitted-files.md). Without that, a read of stdin fails the job, and names the option. The case asked for the frames alone, though its first line allows a failure, and now takes either.

**Test.** `detached-job-does-not-drop-its-piped-list-in-silence`.
