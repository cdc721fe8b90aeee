# clients-4110: `vp run --retry` sends its caller back in a list that it never read

Found by an independent test of the clients. **Open.**

In bash, `while read s; do vp run --retry 1 $s & done <shots` submits shots twice if one job is run again, though no job reads the list.

**Cause.** `rewind_input` sets the shared offset to where it was as `vp` began, even if the job has taken no input.

**Fix.** The client goes back in its stdin only if an attempt has read it or moved in it.

**Test.** `retried-job-that-read-nothing-leaves-its-callers-list-alone`.
