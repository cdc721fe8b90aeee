# security-9: TMPDIR names could be foreseen, and other users' jobs stopped

312 names gave away the generator, and the next folders could be made first.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** They were outputs of a Mersenne Twister.

**Fix.** They are SHA-256 of the node's random seed and a count. Listings of jobs no longer have them.

**Shown by** `another-user-cannot-foresee-a-jobs-tmpdir`.

**Cost.** None.
