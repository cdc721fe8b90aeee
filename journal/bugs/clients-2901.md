# clients-2901: without etcd, a stop reached only the first job, and Ctrl-Z worked only once

Found by an independent test of the mend of [core-2208](core-2208.md), which had caused it.

**Cause.** Each stop or continuation waited 30 s for the store, and the next signal waited for that.

**Fix.** That mend is undone.

**Test.** `stop-of-several-jobs-reaches-all-while-etcd-is-down` and `second-ctrl-z-of-an-attached-job-works-while-etcd-is-down`.
