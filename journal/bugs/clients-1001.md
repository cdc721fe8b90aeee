# clients-1001: `vp attach` gave an earlier attempt's status

Found by an independent test of the clients. It did so for a job that `vp resume` had run again.

**Cause.** It looked for a successor only after node failure.

**Fix.** It first asks its node for the latest attempt, by a new request.

**Tests.** `attach-follows-a-resumed-job`.
