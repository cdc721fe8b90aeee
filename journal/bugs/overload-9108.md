# overload-9108: `vp run` waited for etcd in silence

**Found by** an independent test of the operator's tools.

**How it showed.** With etcd's disks full, it neither started its job nor said why.

**Cause.** Only etcd's own refusal for lack of space was passed on.

**Fix.** After 15 s without its job on record, `vp run` says what it waits for.

**Test.** `run-says-why-it-waits-while-etcds-disks-are-full`.
