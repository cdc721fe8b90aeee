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

Two more were weighed for a need that is its job's first process: to cut the file back if the client has seen every write to it, and to refuse the retry if it has grown. Neither covers a need below a script, and the second takes the retries from `vp run need --retry 1 render >log`.

**Made loud.** The need is still tried again. If the file was opened with `>`, is not stderr too, and has grown under an attempt with no other need beside it, the job gives 1 and names it: `retried-need-leaves-no-half-picture-in-silence`.
Among needs that run side by side the file is a log, as one that the script has opened is. So `vp run shot >log` does not fail at each eviction.
