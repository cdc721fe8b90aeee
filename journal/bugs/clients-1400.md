# clients-1400: `vp logs -f` stays with a log that the job has put aside, and gives 0 without the new one's lines

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1213](clients-1213.md). It follows the file that it has opened, and no longer its name.

**Open.** No fix has been tried. It is shown by `followed-log-goes-on-after-the-job-rotates-it`.
