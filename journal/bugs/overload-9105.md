# overload-9105: a node that stalled while etcd was full stayed frozen

**Found by** an independent test of the system under load.

**How it showed.** After a pause of 5 s, its job stood still until an operator had made space.

**Cause.** A full etcd answers reads, so votes were cast, and only a new view could void them.

**Fix.** Coordinators write to the store while there is a suspect, and do not vote while it is full. If it fills between that write and the verdict, [membership-19](membership-19.md) remains.

**Cost.** Up to six small writes a second, while a node is a suspect.

**Test.** `node-that-stalls-while-etcd-is-full-thaws`.
