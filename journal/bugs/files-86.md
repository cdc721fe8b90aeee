# files-86: fuser and lsof miss a job's writer on another machine

They read the descriptors in `/proc`, which has only those of their own machine. `vp run` says so, but the script has its answer, and the status is 0. The same is true of two machines that share NFS.

**Found by** [a second reading of the fixes for files](../readings/files.md), which staged a limit that the documents admitted.

No fix was tried. The descriptors of other machines' processes would have to be shown in `/proc`, with this machine's device numbers.

**Left open at first.** `fuser-finds-the-jobs-writer-on-another-machine` is expected to fail.

A user saw: `fuser` and `lsof` say that nobody has a shared file open while the job's frame on another machine has; `vp run` warns of it, and exits 0.

**Ended: refused aloud.** On a farm, a job that runs `fuser` or `lsof` cannot end with status 0. At first they were known by name. Now the job's `/proc` reports when a program that is going through all processes is refused one's descriptors. A look at one process gets only `EACCES`: to report that too failed psutil's `as_dict`.
On a single machine only `vsh`'s are hidden, and that is still a warning.

**Open.** `fuser` and `lsof` miss files that are open on other machines, and a job that runs them on a farm fails.
The case `fuser-and-lsof-say-that-a-far-frames-picture-is-busy` asks for the right result, and is expected to fail.
