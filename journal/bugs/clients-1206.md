# clients-1206: a repeated kill ended the resumed job

After a kill and `vp resume`, the same kill under the same `--request-id` ended the new attempt.

**Found by** an independent test of the clients.

**Cause.** A kill follows a job to its successors, whose processes have no mark of the call.

**Fix.** A resumable job's record keeps hashes of the calls that have told it to end. Such a call does not follow a later `vp resume`.

**Test.** `repeated-kill-does-not-reach-the-resumed-job`.

**Cost.** A new stored field. It holds the first 32 calls of each attempt. A repeat of a later one, or of a signal that does not end a job, still reaches the resumed attempt: [clients-2100](clients-2100.md).
