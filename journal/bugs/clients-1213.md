# clients-1213: `vp logs -f` lost the end of a renamed log

It gave 0 without the last lines, if the log or its folder was renamed while the job ran. So did `vp attach`.

**Found by** an independent test of the clients.

**Cause.** Each look opened the path, and took a missing file for one with no news.

**Fix.** The reader keeps the file open, as the job does. It [also follows](clients-1400.md) any file that takes the name.

**Test.** `followed-log-is-whole-though-its-folder-is-renamed`.
