# room-704: a parked frame's file stays in `/var/tmp`

On one machine with no `scratch`, a frame's memory stayed on the disk for good if the node where it waited was killed, or the cluster was stopped.

**Found by** reading.

**Cause.** On a farm the file is in the job's `TMPDIR`, which is removed whoever dies. Here only the waiting process knew of it.

**Fix.** The file's name now has its cluster and its job. Coordinators look for such files when they start and after each death, and remove them when their job has ended. That is the sweep that jobs' own folders had already. `vp cluster down` removes them all.
The case is `parked-frames-file-is-removed-though-its-node-is-killed`.
