# membership-407: a farm does not start again without a machine that was switched off just before it

A drained machine is switched off, and within 4 s the other daemons are stopped in good order. When they are started again, each logs "no answer from the coordinator" until that machine returns or one is given `--replace-coordinators`.

**Found by** an independent test of the operator's tools.

**Cause.** When the last coordinator leaves and only silent nodes remain, `Coordinator::apply_succession` gives the seat to one of them.

**Still open.** A joiner could take the seat from a draining node, as it does from a workstation ([membership-14](membership-14.md)). But a draining node may still have processes, which that would kill if it was only cut off,
and its mandate would have to be proved by the store, so that an outage of etcd would freeze it. The last coordinator could instead wait for the silent node's verdict before it leaves. Neither has been tried.

`farm-starts-without-a-drained-machine-that-was-switched-off-just-before` shows it, and is expected to fail.
