# clients-1401: `vp logs -f` shows a next attempt's new log only at the job's end

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1213](clients-1213.md). It goes back to the name only once the last attempt has ended.

**Fix.** That of [clients-1400](clients-1400.md), which needs no word of attempts.

**Test.** `followed-log-shows-the-next-attempt-while-it-runs`.
