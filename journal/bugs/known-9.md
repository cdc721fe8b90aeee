# known-9: a frame read its machine's different file

It was a known limit, and an independent test of 0.3.0 gave it two cases.

**Mended** for a large file with the model's size and time. Above 1 MiB, those were all that was compared. Now any file that is opened or run is compared by its bytes.
A mark has a large file's digest only if that is known already, so no stocktaking reads one. The test is `frame-reads-no-other-large-file-of-the-same-size-and-time`.

**Cost.** On each machine, the first open of each version of a file on its own disk reads all of it, there and on the model. `uncompared` spares that.

**Mended** too for a file that has changed since the job began, if the job's user could not have changed it: it is another's, and neither it nor its folder may be written. That covers root's upgrades under ordinary users' jobs.
The test is `users-frame-reads-no-file-that-root-upgraded-on-its-machine`. The cost is that running jobs pass over an upgraded machine until their model has been upgraded too, as new jobs did.

**Mended** last for a recent change that the job's user could have made. It may be the job's own, which the job must go on seeing, so each node now records the paths that a job changes there (`likeness/changes.h`).
A file that the model has had since before the job is compared unless it, or a folder above it, is in that record.
We had thought that the record must cover all of a machine's nodes, and outlast the job's stay. It need not: a process that comes later could as well have been placed on another machine, and so cannot count on what an earlier one left.
The tests are `frame-reads-no-file-that-only-its-machine-has-upgraded` and `frame-reads-no-upgraded-file-but-its-own`.

**Cost.** A program's first change of each path on a compared disk is a trapped call. A file that is new, or that the model has changed too, still counts as a cache, and so does any once a job has changed 4,096 paths on the node.
