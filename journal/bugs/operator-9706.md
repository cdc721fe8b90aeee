# operator-9706: a farm that rents its GPUs forgets that there are any

Found by an independent test of the operator's tools. **Open.**

**Promise.** A need for an expected tag waits. One that asks for a device gives 1 only "until some node has joined with such".

**How it shows.** A rented GPU machine has worked and left, and another rented machine has taken its number, as the lowest free one. Through any daemon that has started since, `need -t cloud -r gpu=1` gives 1 at once: "the farm has no gpu; 'vp count gpu N' says how many it has". Nothing is queued, so the autoscaler rents no GPU again.

**Cause.** `DeviceKinds::resolve` (`room/devices.cc`) learns the kinds from the nodes' records, and keeps them only in its daemon's memory. The newcomer's record replaces the only one that had `gpu`.

**Elsewhere.** By reading, a queued need whose script moves to such a daemon takes `gpu` for a count.

**Suggested fix.** Keep the kinds of device that have been seen among the farm's settings, or let `vp tag --expect` name them.

**Test.** `gpu-frames-wait-for-a-rented-machine-whose-number-was-taken`.
