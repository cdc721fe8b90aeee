# operator-3304: without `etcdctl`, one etcd folder that was copied while it ran can keep the store down

Found by an independent test of the mend of [operator-2212](operator-2212.md), which brought it.

One member was given a copy that took `wal` before `snap`, the other two kept their disks, and all rebooted. `vp cluster up` failed with "etcdctl is not on PATH". The package only recommends it.

**Cause.** As for operator-3303: a torn disk is the source though two whole logs reach as far (src/cli/guard/standing.cc:19).

**Fix.** As for [operator-3306](operator-3306.md).

**Test.** `store-returns-beside-one-live-copy-without-etcdctl`.
