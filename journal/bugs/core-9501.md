# core-9501: Ctrl-Z hangs up a frame whose launcher is just ending

Found by an independent test of the core.

Ctrl-Z is promised to stop the whole job, and `fg` to continue it. A program gets what Linux would give it, or the job fails aloud.

A launcher starts `timeout 60 render &`, or anything else that has a group of its own, and ends. If Ctrl-Z comes as it ends, the frame gets SIGHUP and dies.
After `fg` the job gives 0, with no picture and no notice. No fault is needed: with three loops of such launchers, 150 rounds of Ctrl-Z and `fg` hung up 7 of 468 frames.
A node that is slow for a moment makes it certain. On Linux, Ctrl-Z does not stop that group at all, so the frame finishes.

**Cause.** Ctrl-Z's SIGSTOP reaches the job's nodes at different moments. `Stops::decide` (`vproc/signals/stops.cc`) sets `owed_hang_up` for any stop in an anchored group, even if `is_suspended`.
The launcher, which is not stopped yet or has already called `exit`, then orphans a group that has a stopped member, and the review sends SIGHUP and SIGCONT. A suspension is hidden from `wait`, but not from this rule.

**Elsewhere.** If a launcher's node fails while the job is stopped by Ctrl-Z, its frame on a healthy node is hung up too, though it outlives that in a running job. The job gives 0, with only the notice of the failure.
By reading, `OrphanedGroups::on_joined` and `on(Anchored)` set the flag in the same way, and `vp kill -s STOP --job` has the same race, but is no suspension.

**Fix.** A review does not count a member that is only suspended, since whoever suspended the job will continue it. That covers every place that sets the flag.
A real stop of a suspended process is now decided as any other is, so its flag is fresh.

A SIGSTOP to the whole job from `vp kill` is left as it was. It is a real stop, which parents hear of, and Linux too hangs up a group that is orphaned during one.

**Test.** `ctrl-z-does-not-hang-up-a-frame-whose-launcher-is-ending`.
