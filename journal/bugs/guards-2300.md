# guards-2300: a later attempt regained root's squashed group

A user whose first group is 0 was denied a file in attempt 1, and read it in attempt 2. The mend of guards-1002 caused this.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** The job's group, `nobody`, was not one of the user's, so it was replaced by the account's first.

**Fix.** That replacement is never root's group. It does not go by the coordinator's own `root_squash`, since the node that took the job may differ.

**Test.** `next-attempt-does-not-regain-roots-squashed-group`.

**Cost.** None.
