# files-234: a job from afar is judged by its words, and not by the files that it uses

This is what [files-221](files-221.md) left. `vp run -c 'cp picture /tmp/'`, `-c 'cd /tmp; cat scene'` and `-c 'cat link'` still use the `/tmp` of the machine where the job began.
And since that fix, `grep /tmp/foo log` and `-c 'mktemp /tmp/x.XXXXXX'` are refused. The fix stays, since a refusal that names its cause is less harm than another machine's file overwritten.

**Found by** an independent attack on the fix of files-221.

**Still open.** Words cannot tell a name from a pattern, or the artist's file from scratch. The job would need a home with no node, whose client answers for its local places. That was not built.
The cases are `workstations-text-uses-no-other-machines-tmp` and `workstations-job-may-search-for-a-local-path`.

A user sees: from a workstation or a drained machine, a script or `-c` text that reaches `/tmp` by `cd`, a link or a relative name uses another machine's, with status 0, and a command such as `grep /tmp/foo log` is refused though it only mentions one.
