# core-2202: a late verdict left a whole history short for good

A node fell silent as a job ended, and its verdict took over 30 s. `vp frames` and `vp usage` failed from then on. The mend of clients-1004 caused this.

**Found by** an independent test of the core.

**Cause.** Coordinators forgot a job 30 s after its end, though they awaited a report, so nobody closed its record.

**Fix.** One that awaits a report, or could close the record, forgets the job only when the record is closed.

**Test.** `history-is-whole-though-a-verdict-comes-long-after-the-jobs-end`.

**Cost.** One more question to the ledger from each witness of a job that has needs.
