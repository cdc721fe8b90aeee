# operator-9703: a transient machine that was closed with a reason opens at its reboot

Found by an independent test of the operator's tools.

**Promise.** `vp drain --reason` closes a machine to all jobs, through reboots, until `vp undrain`. A change by `vp tag` outlasts restarts.

**How it shows.** A machine with `transient = true` is closed for "bad memory", and is rebooted or has its service restarted. It comes back `up`, with no reason, and renders frames. Its tags are those of its file again. Nothing is said. The manual also says that such a node is forgotten when it leaves, but not that this undoes a closing.

**Cause.** `Coordinator::forget_transient_leavers` forgets every transient node that leaves in good order, and `Charter::forget` drops the reason and the tags' changes.

**Elsewhere.** By reading: an owner's `--reason` on a transient desk, a closed machine that leaves by `leave_after_idle`, and step 2 of a whole-farm upgrade, whose closing step 3 undoes on rented machines.

**Fix.** A leaver that has a reason is not forgotten. It is listed as down until it returns or `vp forget` removes it.

**Test.** `closed-transient-machine-stays-closed-through-a-reboot`.
