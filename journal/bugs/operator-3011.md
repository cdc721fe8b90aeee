# operator-3011: a drain parts a script from what its child is writing to a local disk

`vp drain`, even with `--wait`, fails a job whose command is writing to `local_places` there: it moves the waiting script away, and then lets it not return.

**Found by** an independent test of the operator's tools.

**Cause.** A parent is tied only once it has collected the child, so `balance/drain.cc` moves it. At `wait` it must go back, and a draining node takes nobody. A file that the child makes in `/dev/shm` during the drain fails the job too.

**Fix.** A process that is tied by a FIFO or by something that it made is an *anchor*. The drain moves the rest of its job on that node, but for needs, only after it, and offers them first to another node of the machine. An anchor's things are looked at before its move, since one whose file has been removed may have to stay with another. This is worked out afresh at each step, so the rest leave as soon as the anchor has.

**Not chosen.** Letting a draining node take processes back. A drain ends on the ground that nothing more can come, and a connection to localhost fetches nobody.

**Tests.** `drain-parts-no-script-from-its-frames-local-picture` and `drain-keeps-a-script-whose-own-queue-is-gone-with-its-helpers-port`.

**Cost.** A script stays on a draining node for as long as its job has an anchor there, and is lost if the node is switched off although the drain gave 1.

**What is left** is [operator-4500](operator-4500.md).
