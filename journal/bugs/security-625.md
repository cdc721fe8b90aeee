# security-625: `root_squash` left root's group to other users

On a machine where root is squashed, a caller with another user's ID and group 0, as in `docker run --user 1000`, got a job that could read and write that group's files on the farm.

**Found by** an independent test of the operator's tools.

**Cause.** Only the user's ID was looked at. NFS squashes the group too.

**Fix.** There, group 0 becomes nobody's if it is the caller's first group, and is dropped from the others. The user who runs a cluster without root is left alone.

**Test.** `squashed-machine-gives-no-job-roots-group`.
