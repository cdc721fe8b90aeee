# guards-9461: `vp logs` opened whatever another user's output linked to, and `vp attach` showed it

Root's `vp logs` opened a private FIFO before it refused it, which cost its writer a line. `vp attach` made no check at all, as [operator-3006](operator-3006.md) had left it.

**Found by** an independent test of the guards between users.

**Cause.** The file was opened first and judged afterwards, and an attachment was not told the job's user.

**Fix.** It is found with `O_PATH`, judged, and then opened. An attachment names the user.

**Test.** `logs-opens-no-fifo-that-another-users-job-only-names`, `attach-shows-no-file-that-another-users-job-only-names`.
