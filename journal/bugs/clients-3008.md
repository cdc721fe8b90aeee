# clients-3008: a detached job finds its redirected list empty

Found by an independent test of the clients.

`vp run --detach ./shot <frames` finds the list empty and gives 0, with no warning.

**Cause.** A detached job's stdin becomes `/dev/null` whatever it was. A refusal would do.

**Fix.** If stdin is a file that has data and has not been read from, `vp` passes its path in `VP_DETACHED_INPUT`, and each attempt's prologue opens it. If it cannot, a read of stdin fails the job: see [clients-4804](clients-4804.md).

**Wrong guess.** A refusal of any stdin with data would not do: `while read shot; do vp run --detach ...; done <shots` has one. Such a list has been read in part, which is how it is told apart, and those jobs still get `/dev/null`.

**Cost.** The file must stay until the job has started, and for its later attempts.

**Test.** `detached-job-does-not-drop-its-list-in-silence` and `detached-job-leaves-a-loop-its-list`.

**Open** for a pipe: `detached-job-does-not-drop-its-piped-list-in-silence`. Nothing tells a pipe that is meant for the job from a loop's list or the stdin of `ssh`, so it can be neither read nor refused. It would take a process that stays behind and reads on demand.
