# frames-9014: make takes a lost frame's half picture for a finished target

One machine has make and a frame, and fails. The job's next attempt finds the target up to date, runs no need, and gives 0. So does a script with `[ -e out/1.exr ] ||`.

**Found by** reading, and then run.

**Cause.** A half picture is set aside when its need next has room, and this need never comes.

**Open.** An attempt could go through all marks before its script begins. They would have to name their files, and those of survivors and kept frames would have to be left. That was not built. A recipe that renames its picture when it is whole is safe.

**Tests.** `make-does-not-take-a-lost-frames-half-picture-for-finished`.
