# clients-3007: a retried need leaves its failed output in the client's file

Found by an independent test of the clients. **Open.**

With `vp run need --retry 1 render >picture`, a failed attempt's output stays ahead of the next one's, and the status is 0.

**Cause.** `is_watched` takes the job's own output for a log, even if it is a file that was opened with `>` and holds nothing else. The manual has no such exception.

**Test.** `retried-need-leaves-no-half-picture-in-the-clients-file`.
