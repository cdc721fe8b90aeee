# operator-3015: a drain never names a `vp run` inside a job

`vp drain` is silent until its timeout, and gives 75, if a job there waits in a `vp run` of its own.

**Found by** an independent test of the operator's tools.

**Cause.** The duty in `daemon/drain_duties.cc` waits for clients to go to other nodes. One inside a job has no ticket, and so cannot.

**Open.** The case `drain-names-a-job-that-waits-for-a-job-of-its-own` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
