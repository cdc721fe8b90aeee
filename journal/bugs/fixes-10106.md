# fixes-10106: the only good copy of a picture stayed hidden

A plate in a folder of `-i` was compressed in place, and the retry set it aside. A chunk's two whole pictures were set aside for a retry that could not start. Nothing said where they were.

**Found by** an independent test of the fixes.

**Cause.** Only a file that was itself a word of `-i` was spared, and nothing was ever put back.

**Fix.** A file below a folder of `-i` is spared. A run that fails, and has made nothing in a file's place, puts it back. The job has a notice once a file has been set aside, since one stays hidden if its last run is killed or lost.

**Tests.** `plate-that-is-changed-in-place-outlasts-a-retry` and `chunks-finished-pictures-outlast-a-retry-that-cannot-start`.
