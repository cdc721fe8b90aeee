# ops-267: `vp cluster up --nodes N` on a full disk removed a kept cluster's job records

A cluster had been stopped with `down --keep`. `up --nodes 3` failed twice for want of space, and `vp wait` then said "no such job" of a status that it had told.

**Found by** an independent test of the operator's tools.

**Cause.** The old configuration files were removed before the new ones were written. The next `up` took a folder with none for a new cluster's, and removed all of it when it failed.

**Fix.** The new files are written first, each in place of the old one. Only then are those of nodes that the cluster no longer has removed.

**Test.** `cluster-up-on-a-full-disk-keeps-the-job-records`. **Cost.** None.
