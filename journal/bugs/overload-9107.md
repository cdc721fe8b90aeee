# overload-9107: a slow etcd and a coordinator's crash froze the farm

**Found by** an independent test of the system under load.

**How it showed.** With syncs of 1.2 s, the crash was never reported, and every process stayed frozen.

**Cause.** Each call was repeated up to four times, on new connections, and its answer was thrown away after 3 s.

**Fix.** All calls to a member share a connection. One that the present leader has is not repeated, and is waited for 7 s. The farm may still freeze until the verdict, which can take over 10 s on such disks.

**Cost.** A leader that is alive but cannot commit, and is not replaced, holds a call for 7 s where it was 3.

**Test.** `farm-runs-on-when-a-coordinator-dies-while-etcd-is-slow`.
