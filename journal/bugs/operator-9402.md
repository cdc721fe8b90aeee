# operator-9402: a restore ran finished jobs again, over later pictures

A `--retry` shot that was running at the backup, and had since given 0, was run again by itself and wrote over a second version. So were killed shots, and `--after` jobs that had run.

**Found by** an independent test of the operator's tools.

**Cause.** Every record that was unfinished in the snapshot was taken for a job lost in a power cut.

**Fix.** A record has the view in which it was last asked for, and the gate begins no successor of one from before the restore. The history's `.end` now has the job's status, which such a job takes, and is not replaced.

**Cost.** A shot that really was running at the restore needs `vp resume`. A job with no needs, or whose history cannot be read just then, gives 137 though it had succeeded.

**Test.** `restore-runs-no-finished-job-over-later-pictures`, and the night of restores.
