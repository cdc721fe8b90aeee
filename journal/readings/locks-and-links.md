# A reading of the fixes for locks, links and local things

This covers files-110, files-221 to files-225, files-227, files-228, security-155, streams-165 and streams-226, as they were first written. The reader had not written them.
Each find was shown on the real programs, on separate machines made of namespaces, and compared with a control and with the build from before the fixes (7e866212).
[The bugs' own entries](../bugs) say what became of them.

## What worked before, and did not afterwards

| Fix | What a user saw | Cause |
|---|---|---|
| security-155 | A frame ran `umask 077; mkdir /tmp/work`. Another user, who had put a folder of that name at the job's home, read the frame's file. With mode 733 he replaced a script that the frame then ran, with status 0. | The new folder took the stranger's mode and access lists whole, whatever the umask. |
| security-155 | A frame touched a colleague's folder. Its file was not brought home, and the job failed. | The mark is the folder's time of access. `stat` shows it, and `cp -a` copies it, also to shared folders. GNU `tar` does not restore it. |
| files-223 | A lock on a byte that nobody held waited for as long as another machine held a different byte. | That machine had once locked the whole file. A claim was tested for its own range, and not for the part that was wanted. |
| files-223 | SQLite found a database locked while its script held `flock` on it. | Claims for `flock` and for record locks clashed. |
| files-222 | A stopped job, which had only waited for a lock, kept it from the user's other jobs. | A stopped waiter counted as a holder. |
| files-222 | `flock -w 2` did not return, because a mount had stalled on a machine where another job had once held the lock. | The idle claim was tested on that mount, and no signal ended the asker's wait. |
| files-228 | `os.makedirs` with `exist_ok`, `install -d` and `mkdir` after a test all failed for `/tmp/picture_lock` on a second machine. | `mkdir` said that the folder existed, and every other call said that it did not. |
| files-225 | A shot that left a take and a hard link to it failed on its second run, and the link kept the old take. | A file with two names was never replaced, even by a rename. |
| files-224 | `sed s,/mnt/nfs/a,/mnt/b,` did not start while that mount was stalled. Nor did a probe of the mount that had its own time limit. | Every word inside an argument was followed, with no limit on the wait. |
| files-110 | An append spun for ever. The program had a record lock on a log under `flock`, which had been write-protected since it was opened. | It seems that the call is made again whenever the log cannot be opened anew. |
| files-221 | From a workstation, `grep /tmp/foo log` and a text with `mktemp /tmp/x.XXXXXX` were refused. | A pattern cannot be told from a name. The refusal says why. |

## What the fixes missed

- From a workstation, the texts `cp picture /tmp/`, `cd /tmp; cat scene`, `cat link` and `cat ../tmp/scene` still used another machine's `/tmp`, with status 0. So did `--detach --output /tmp/out`.
- A lock folder that a child had made kept nobody out once it had been brought to its parent's machine.

## What held

- Three scripts on three machines each appended 150 lines under `flock`, beside a plain writer on a fourth. No confirmed line was lost or doubled: with no fault, with a drain of the fourth, or when its node was killed. The last job failed, and said why.
- A program that had inherited a log under `flock` could write, truncate, allocate, take a record lock and unlock.
- A detached job kept all its output through `/dev/stdout`, `/dev/stderr` and `/dev/fd`: after moves, in placed children, under `flock`, and in shells that real programs had started.

## The tests

Of the 24 cases that were run for these fixes, 22 fail on the older build. The other two only guard what already worked. Each passed six times of six, and once more with two cases at a time on one core.
No existing test was weakened: the only changes to older files add a unit test and update the list of open bugs.

## Not tried

streams-226 was judged only by its description, and its unit test was not run. A forged mark was judged only by reading: it seems to loosen only the forger's own folder. The loss of a registrar while claims are held was not tried, nor was a very large number of claims.
A stalled mount at a log's keeper holds up another job's appends, as it did before these fixes.
