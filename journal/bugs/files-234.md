# files-234: a job from afar is judged by its words, and not by the files that it uses

This is what [files-221](files-221.md) left. `vp run -c 'cp picture /tmp/'`, `-c 'cd /tmp; cat scene'` and `-c 'cat link'` used the `/tmp` of the machine where the job began.
And after that fix, `grep /tmp/foo log` and `-c 'mktemp /tmp/x.XXXXXX'` were refused.

**Found by** an independent attack on the fix of files-221.

**Cause.** Words cannot tell a name from a pattern, or the artist's file from scratch.

**Fix.** The words now only say which names at the top of a local place may be meant: those that begin as a mentioned path does, and any word of a text that mentions the place itself. What exists decides.

- If the client's machine has such a name, or a word leads into a local place by a link or by `..`, the job is refused.
- If the job's home has one, the first process ends with status 126 before it has done anything.
- If the job leaves one, `vp run` names it and its machine, and does not exit 0.

**Tests.** `workstations-text-uses-no-other-machines-tmp`, `workstations-job-may-search-for-a-local-path` and `workstations-job-spares-a-file-that-only-the-farm-has-in-tmp`.

**Cost.** Every `vp run` looks up to 32 more names. `render -o /tmp/new` fails at its end, with the picture on the farm's machine, where it was refused at once. A mere mention is still refused if a file has that name,
if the place is one that the operator added, or if the job is detached with `--retry`. `Job` has one more field.

**Limits.** The text of a script's file is not read. Its names are local files made outside the job, which the contract lets differ by machine.
