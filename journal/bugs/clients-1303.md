# clients-1303: a stranger could make removed files stay in a job's `TMPDIR`

`rm draft; cp -r . delivery` then delivered the draft.

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** The first mend of [guards-1007](guards-1007.md) kept them there.

**Fix.** That mend was taken out.

**Test.** `job-can-empty-its-tmpdir-though-a-stranger-took-a-name`.
