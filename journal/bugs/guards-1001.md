# guards-1001: a stranger's link made a job delete its user's files

A link named `$TMPDIR-removed` in the scratch folder, to a folder of the job's user, made the job's agents remove every file of over 1 MiB there.

**Found by** an independent test of the guards.

**Cause.** An agent that takes over removed files listed that name without looking at its owner, and unlinked by path.

**Fix.** One routine opens the folder without following links and checks its owner. Files are linked, weighed and removed through that descriptor, and only under a number's name.
A stranger who takes the name can still [stop files from being kept](guards-1007.md).

**Test.** `strangers-link-in-scratch-removes-none-of-a-users-files`.
