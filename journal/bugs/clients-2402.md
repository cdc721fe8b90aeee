# clients-2402: `vp usage` fails for a job that was running at an orderly stop of the farm

It says that the list may be short, though every attempt is there.

**Found by** reading, during the mend of [core-2205](core-2205.md).

**Cause.** Nothing on the record tells an orderly stop of all the job's witnesses from a power cut.

**Open.** No fix has been tried. It is shown by `history-of-a-running-job-is-whole-after-an-orderly-stop`.
