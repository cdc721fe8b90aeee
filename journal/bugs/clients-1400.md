# clients-1400: `vp logs -f` stays with a log that the job has put aside, and gives 0 without the new one's lines

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1213](clients-1213.md). It follows the file that it has opened, and no longer its name.

**Fix.** The reader follows every file that has had the name, oldest first, since it cannot know which the job has open. It keeps the first and the latest 31.

**Tests.** `followed-log-goes-on-after-the-job-rotates-it`, and `followed-log-is-whole-though-another-file-takes-its-name`.

**Rejected.** To change over to the new file loses what a job writes after logrotate has made one.
