# files-234: a job from afar is judged by its words, and not by the files that it uses

This is what [files-221](files-221.md) left. `vp run -c 'cp picture /tmp/'`, `-c 'cd /tmp; cat scene'` and `-c 'cat link'` used the `/tmp` of the machine where the job began.
And after that fix, `grep /tmp/foo log` and `-c 'mktemp /tmp/x.XXXXXX'` were refused.

**Found by** an independent attack on the fix of files-221.

**Cause.** Words cannot tell a name from a pattern, or the artist's file from scratch.

**An attempt** let every mention run unless a matching file existed at the start, and took any word for a name in a place that was mentioned as a whole. An independent attack broke it both ways: a job missed a `/tmp/cancel`
that came later, `sort -T /tmp *.txt` was refused, and `vp run` hung on a word that was a link to a stalled mount. We took it out again. `workstations-job-sees-a-file-that-comes-to-its-tmp-later`, `workstations-job-reads-no-hidden-file-of-the-farms-tmp`,
`workstations-job-may-keep-its-scratch-in-tmp` and `job-starts-though-a-word-of-its-text-is-a-link-to-a-stalled-mount` guard against it.

**Fix,** of the plain forms. A path inside a local place is refused as before, unless it is the pattern of `grep`, `sed` or `awk`, has `XXX` or `$$` in its name, or is first mentioned after `>`. Those paths, the names after `cd /tmp`, and what is copied to `/tmp` or listed there, are watched.

- If the client's machine has such a name, or a word leads into a local place by a link or by `..`, the job is refused.
- If the job's home has one, the first process ends with status 126 before it has done anything.
- If the job leaves one, `vp run` names it and its machine, and does not exit 0.

**Tests.** `workstations-text-uses-no-other-machines-tmp`, `workstations-job-may-search-for-a-local-path` and `workstations-job-spares-a-file-that-only-the-farm-has-in-tmp`.

**Cost.** Every `vp run` looks up to 32 more names. `render >/tmp/new` fails at its end, with the file on the farm's machine, where it was refused at once. A word that happens to be the name of a link into `/tmp` is refused, except after `echo` or `printf`.
Any mention is still refused if the place is one that the operator added, or if the job is detached with `--retry`. `Job` has one more field.

**Left open at first.** No reading of words finds a path that is built as the job runs. The job would need a home with no node, whose client answers for its local places. The case is `workstations-job-builds-no-path-into-another-machines-tmp`.

The fix brought a false refusal, which an independent attack on it found: `cd /tmp; echo $((2 * 3))` and `cd /tmp; ls /mnt/frames` are refused if the client's `/tmp` holds anything, since the words cannot tell these from `cd /tmp; rm *`.
We keep it, because that command used to remove another machine's files with status 0. The case is `workstations-job-works-in-tmp-though-its-text-has-a-star-or-an-ls`.

A user saw: from a workstation or a drained machine, a script, or a `-c` text that builds a path in `/tmp` from pieces, uses another machine's file, with status 0; and most commands that only mention a path there are refused, as is `cd /tmp` with a later `*` or `ls`.

**Ended, in part by a change of promise, which is no fix.** With [one `/tmp`](../one-tmp.md), a command that only mentions `/tmp` runs: that is mended. One that names a file of the artist's own there is refused aloud. But a name that the job computes now means the farm's file, by promise, and `vp run` only warns if both have it. The case for that half is [retired](../retired/one-tmp.md).

**Why no fix keeps one `/tmp`.** Job A writes `/tmp/look` on the farm, and job B then reads that name. [One `/tmp`](../one-tmp.md) promises B what A wrote, whatever lies on the machine that B came from. The case below has the same files and the same job, and asks for the workstation's.
Both cannot be given. The choice between them is the user's, and `vp run` cannot learn it.

**Open.** A job that computes a path in `/tmp` gets the farm's file and not your machine's, with a warning at most, and status 0.
The case `workstations-job-reads-the-artists-file-in-tmp-by-a-computed-name` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds. The contract gives every job the farm's one `/tmp`, says that it is not that of the machine where you type, and asks only for a warning if both have the name. The brief asks for no more, so the case wants what the contract forbids.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `computed-name-in-tmp-is-the-farms-as-under-ssh` asserts what is promised, in place of `workstations-job-reads-the-artists-file-in-tmp-by-a-computed-name`.
