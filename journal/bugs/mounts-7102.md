# mounts-7102: a job wrote among leftovers under the bare point of an undeclared mount

What the mend of [checker-7101](checker-7101.md) left.

While a mount is not declared, the machines that have it take no work. One that lacks it refused calls below the mount point only if that was empty and on its own disk. Otherwise a job ran there, and gave 0.

**Cause.** Such a folder looks like one of the machine's own, over which another machine has a stray mount. To refuse it to every job would let one machine fail them all.

**Fix.** Where the job was submitted settles it. A worker has no undeclared mount, so its user sees that very folder, and means it. A job from any other machine may mean the mount, and is refused below every undeclared one.

**Cost.** While a worker has a stray mount, jobs from workstations cannot use that path on the others. The message gives the remedy.

**Test.** `job-writes-nothing-among-leftovers-under-an-undeclared-mount-point`.
