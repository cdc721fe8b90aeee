# clients-2201: a resumed shot can go on from another job's preview

The preview was written between `vp kill` and `vp resume`.

**Found by** an independent test of the clients.

**Cause.** Folders of writers are each job's own.

**Fix.** A need resumes only if its outputs have not changed since its last run stopped. The same mistake was there within one attempt of a job, for a rush job's preview. See [the decision](../receipts.md#whose-checkpoint-it-is).

**Wrong guess.** That it wants a record which all of a user's jobs share. That would miss a preview that is made by hand.

**Tests.** `resumed-shot-does-not-go-on-from-another-jobs-preview`, `evicted-frame-does-not-go-on-from-a-rush-jobs-preview`.
