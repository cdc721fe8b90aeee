# promises-11: `vp migrate` says `gone` of a process that `vp ps` lists as sleeping

`gone` means that the process has ended (P25). In seed 530102 of the promise check it was said 38 times of processes that were listed as sleeping afterwards, for as long as their client's link was down. The check excused that, and no longer does.

The process has begun to die, and its end waits for its last output (`Exits::awaits_debt`). A move takes it for ended, while a listing and its parent do not.
Seed 610104 had the same, with no silent client, for leaders of groups that had printed their last line while a view took 13 s to settle.

**Still open.** No fix was attempted. The case `migrate-says-gone-only-of-the-ended` fails, and its control passes.

A user sees: while a job's client is stopped or cut off, `vp migrate` can say `gone` of a dying process that `vp ps` goes on listing as sleeping.
