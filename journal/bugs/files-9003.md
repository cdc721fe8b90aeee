# files-9003: a workstation's job renders with the version that a stale minority of machines has

**Found by** an independent test of what [the jury's design](../jury.md) admits.

With 3 stale machines of 8, one of the first 20 jobs rendered all its frames with the old version, and gave 0. It took a stale machine to take the job: 260 jobs held otherwise, or with only two stale.

**Cause,** by reading. `Jury::call` stops at two jurors that agree, and `jurors_of` takes neighbours in the list.

**Open,** with no attempt yet. One way is to ask all seven once for each job. The case is `workstations-job-does-not-render-with-the-version-of-a-stale-minority`.
