# clients-3007: a retried need leaves its failed output in the client's file

Found by an independent test of the clients. **Open.**

With `vp run need --retry 1 render >picture`, a failed attempt's output stays ahead of the next one's, and the status is 0.

**Cause.** `is_watched` takes the job's own output for a log, even if it is a file that was opened with `>` and holds nothing else. The manual has no such exception.

**Test.** `retried-need-leaves-no-half-picture-in-the-clients-file`.

These were considered, and none was built.

| Way | What is wrong with it |
|---|---|
| Watch it as any other stdout | The client counts only what is read from it, and programs on its machine are lent the file itself. So the attempt's bytes cannot be told from those of other frames |
| Cut back when the need is the job's first process | Commands outside the job may share the file, as in `{ vp run a & vp run b; } >log`, and would lose their lines |
| Refuse the retry if the file has grown | `vp run shot >log` would lose its retries |

A mend needs the client to count writes by their attempt, and to lend no file to an attempt.
