# operator-3017: a drain parts a script from its helper's FIFO

`vp drain`, even with `--wait`, gets a job killed whose helper reads a FIFO there: the writer is moved away, and may not return.

**Found by** an independent test of the operator's tools.

**Cause.** As in operator-3011: a draining node takes back none of the processes that it has sent away, though it keeps their partners.

**Fix.** That of [operator-3011](operator-3011.md): the reader is an anchor.

**Test.** `drain-parts-no-script-from-its-helpers-fifo`.
