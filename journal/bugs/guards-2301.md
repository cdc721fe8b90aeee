# guards-2301: a foreground job's next attempt had a group that its user had left

A workstation's `vp run --retry` read a show's files in the show's account, with a new ticket that lacked the group.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** An attempt that the client asks for used the stored groups, and its account was not checked.

**Fix.** It keeps only the groups that the client has now. If the account no longer admits the user, the attempt is refused and the job gets a notice.

**Test.** `foreground-next-attempt-has-no-group-that-its-user-has-left`.

**Cost.** None.

**What failed.** A plain refusal left `vp wait` waiting for the client to ask again. The rerun is now called off too.
