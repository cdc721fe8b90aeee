# files-235: a drain does not count a job's home as a duty

`vp drain` gives 0 for a machine's only node. Once that is stopped, a job that began there cannot bring what it leaves in `/tmp` home, or ask for a file there. It says so, and gives status 1.

**Found by** an independent test of the operator's tools. [files-15](files-15.md) had it as a cost.

**Still open.** A machine's `/tmp` cannot be handed to another. The drain could wait for every job that began there, but few of them ever use it, and a rolling upgrade would then wait for all. No fix was built.
The case is `job-that-leaves-a-note-in-tmp-outlives-the-drain-of-its-first-machine`.

A user sees: after a machine's only node has been drained and stopped, a job that began there ends with status 1 if it leaves a file in `/tmp`, or looks for one.
