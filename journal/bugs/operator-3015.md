# operator-3015: a drain never names a `vp run` inside a job

`vp drain` is silent until its timeout, and gives 75, if a job there waits in a `vp run` of its own.

**Found by** an independent test of the operator's tools.

**Cause.** The duty in `daemon/drain_duties.cc` waits for clients to go to other nodes. One inside a job has no ticket, and so cannot.

**Fix.** A drain does not wait for its clients while a process is stuck, since it is not complete in any case. It waits for them once that process has gone.

**Test.** `drain-names-a-job-that-waits-for-a-job-of-its-own`.

**Cost.** None.
