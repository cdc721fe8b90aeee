# core-3007: waitid gives the job's user for any child

Found by an independent test of the core.

`waitid` gives the user of the job, even for a child that has changed its own.

**Cause.** `native/calls/family.cc:313` fills `si_uid` from the job.

**Fix.** `Waited` has the child's real user.

**Test.** `waitid-gives-the-user-that-a-child-became`.
