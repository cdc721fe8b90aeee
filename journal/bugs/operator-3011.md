# operator-3011: a drain parts a script from what its child is writing to a local disk

`vp drain`, even with `--wait`, fails a job whose command is writing to `local_places` there: it moves the waiting script away, and then lets it not return.

**Found by** an independent test of the operator's tools.

**Cause.** A parent is tied only once it has collected the child, so `balance/drain.cc` moves it. At `wait` it must go back, and a draining node takes nobody. A file that the child makes in `/dev/shm` during the drain fails the job too.

**Open.** The case `drain-parts-no-script-from-its-frames-local-picture` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
