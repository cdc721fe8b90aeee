# operator-2208: a coordinator without `scratch` ended every job that it ran again

**Found by** an independent test of the operator's tools.

**Cause.** The node that begins a job made its `TMPDIR`, even if it knew that it lacked the farm's `scratch`, and killed the job when that failed.

**Fix.** Such a node has one that takes work make and remove the folder. The job does not wait for that, since an agent makes the folder if it is used before it is there.

**Test.** `retried-job-is-run-again-while-a-coordinator-has-not-mounted-scratch`.

**Cost.** A new message between nodes.
