# promises-11: `vp migrate` says `gone` of a process that `vp ps` lists as sleeping

`gone` means that the process has ended (P25). In seed 530102 of the promise check it was said 38 times of processes that were listed as sleeping afterwards, for as long as their client's link was down. The check excused that, and no longer does.

**Found by** [the promise check](../promise-runs.md).

The process has begun to die, and its end waits for its last output (`Exits::awaits_debt`). A move takes it for ended, while a listing and its parent do not.
Seed 610104 had the same, with no silent client, for leaders of groups that had printed their last line while a view took 13 s to settle.

The daemon that serves the client now lists the process before it says `gone`. If that is still there and no zombie, it tries the move again every 100 ms, so the answer waits for the end. After 20 s the answer is `retry`.
The case is `migrate-says-gone-only-of-the-ended`. Each `gone` costs a listing of one process.

The core is as it was, so the balancer and a drain do not wait for a dying process, and the shell's builtin `migrate` still says that there is no such process.
