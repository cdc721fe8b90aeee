# known-11: a removal in local_places held on one machine

It was a known limit, and an independent test of 0.3.0 gave it a case.

**Cause.** Only making or changing a name tied a process.

**Fix.** To remove a name that is older than the job changes its folder, and ties the process to that. Its parent then comes to that machine, or the job fails.
To tie for every removal was rejected, since a frame that cleans up its own files would drag its script along.

**Test.** `file-that-a-frame-removes-from-a-local-place-is-gone`.
