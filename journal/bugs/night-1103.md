# night-1103: a next attempt keeps the groups of an account that was removed

**Found by** reading, as what the mend of [guards-1002](guards-1002.md) leaves.

**Cause.** A user whom the coordinator's machine does not know cannot be told from one who never had an account there, so the stored groups stay.

**Open.** No fix has been tried. It is shown by `next-attempt-has-no-group-of-an-account-that-is-removed`.
