# jobs-9206: a job ran again after its final status had been told

With its client's machine cut off, `vp wait` gave 137, and an `--after-any` job ran. The client then came back and began attempt 2. `vp wait --no-hang` gave 75 for good.

**Found by** an independent test of the core.

**Cause.** Each reader gave the client up by its own wall clock, and nothing was stored.

**Fix.** The first coordinator stores that the client is given up, and all readers go by `JobRecord::state`. A client's node stores the successor, and reads the record before it lets the attempt run.

**Cost.** A client's next attempt begins one round trip to the ledger later. A client that is seen to exist is waited for without limit.

**Test.** `job-is-not-run-again-once-its-final-status-has-been-given`, `wait-without-hanging-gives-the-status-of-a-job-that-was-lost-with-its-client`.
