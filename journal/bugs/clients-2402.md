# clients-2402: `vp usage` fails for a job that was running at an orderly stop of the farm

It says that the list may be short, though every attempt is there.

**Found by** reading, during the mend of [core-2205](core-2205.md).

**Cause.** Nothing on the record tells an orderly stop of all the job's witnesses from a power cut.

**Fix.** A coordinator that stops while no node is open notes on the record of each job with no running need that its count of attempts is final (`Progress::closures`). The history then checks itself against that count.
If the farm is opened again with the job still there, its coordinators take that back. The job's notice of lost witnesses stays, since its orphans are still unknown.

**Test.** `history-of-a-running-job-is-whole-after-an-orderly-stop`.
