# night-1103: a next attempt kept the groups of an account that was removed

It read the files of a show that its user had left.

**Found by** reading, as what the mend of [guards-1002](guards-1002.md) leaves.

**Cause.** A user whom the coordinator's machine did not know could not be told from one who never had an account there.

**Fix.** The first coordinator looks the user up as the job begins, and puts on its record that there was an account. If that has gone, no attempt begins by itself. Dropping groups would have left the primary one.
The client's word would not do, since a workstation may have accounts that the farm lacks.

**Cost.** A field in the record, and a write. A directory server that wrongly answers "no such user" leaves the job to `vp resume`.

**Test.** `next-attempt-has-no-group-of-an-account-that-is-removed`.
