# known-9: a frame read its machine's different file

It was a known limit, and an independent test of 0.3.0 gave it two cases.

**Mended** for a large file with the model's size and time. Above 1 MiB, those were all that was compared. Now any file that is opened or run is compared by its bytes.
A mark has a large file's digest only if that is known already, so no stocktaking reads one. The test is `frame-reads-no-other-large-file-of-the-same-size-and-time`.

**Cost.** On each machine, the first open of each version of a file on its own disk reads all of it, there and on the model. `uncompared` spares that.

**Mended** too for a file that has changed since the job began, if the job's user could not have changed it: it is another's, and neither it nor its folder may be written. That covers root's upgrades under ordinary users' jobs.
The test is `users-frame-reads-no-file-that-root-upgraded-on-its-machine`. The cost is that running jobs pass over an upgraded machine until their model has been upgraded too, as new jobs did.

**Still open** for a recent change that the job's user could have made: `frame-reads-no-file-that-only-its-machine-has-upgraded`.
Such a change may be the job's own, which it must go on seeing, and nothing records which paths a job has changed on a machine. To compare all such files would send a frame away from what it has just written.
A fix needs that record, for all of a machine's nodes and for longer than an agent lives.
