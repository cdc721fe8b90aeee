# Attempts to break the fixes for lost data and wrong answers

Made on 5541b557 by someone who wrote none of those fixes, with scripts that differ from each fix's own case. Where it could, a script also ran on plain Linux. Each ran once, unless a count is given.

| Bug | What was tried | Result |
|---|---|---|
| clients-546 | The client is killed while two shells and two programs on four machines write 12,000 lines, to a file or a pipe, six times. Then in a folder where `vp-J.out` cannot be made | Every line came once. In that folder the job says that output was lost, but also that it was sent to the file |
| clients-552 | A far program writes to stdout and stderr across `exit`, after a `cd` | Held |
| streams-73 | `head`, `dd` and bash read a list on its own node, which dies while another reads on. Also with a living reader left there | Held |
| moves-8 | Another user watches the folder or the file. The writer is bash or `vsh`, and is moved or drained | Moves held. **A drain gave half a picture,** four times of four |
| terminal-15 | In `unshare -rpf`: job control, `pkill`, `timeout`, a pool, pidfds, `make -j`, `vsh`, `kill -9 -1`, Ctrl-C | Held. A `need` in there is killed, and `vp run` says why, even under an outer need |
| programs-31 | The times of a child that exits, is killed, or has moved | Held |
| programs-74, streams-23 | A removed far file, a here-document and the client's three files are opened anew to read, append and truncate | The same bytes as on Linux |
| streams-585 | Four machines take pictures of 1 and 12 MB from the job's file, and from the client's | Held |
| shell-1 | The folder or its parent is renamed, replaced or removed. Then a program, a pattern, a need, `&` and a redirection | Held, or refused aloud |
| room-82 | 120,000 arguments from three shells, a stack of 1 MiB, `xargs` and `env` | Held |
| clients-268, clients-553 | Seven attachments beside a paused etcd or node and constant moves, two of them at once | No line of 11,959 was repeated or missing |
| files-230 | Three frames map an older picture and close its descriptor, under `need`, with retries, moved, or in a user namespace | Refused aloud, eight times of eight |
| files-85 | A watcher with a thread or a timeout, a picture that replaces one, `/tmp`, and `tail -f` | **The first three hear nothing, with a warning and status 0** |
| files-86 | `fuser` and `lsof` by a path, a link, `env`, bash and `need` | Refused aloud. The cases' machines share a PID namespace, so a search of `/proc/*/fd` showed nothing |
| limits-6 | Eight ways to look for a child, from bash and `vsh` | **`ps`, `pgrep`, `pidof` and `ls /proc` miss it, with status 0** |
| programs-15 | The opener or the owner of the file is moved or drained | Refused aloud, or held |
| programs-72 | Two moves, and a fork after them | Refused aloud |
| programs-76 | Eight and nine nested subreapers with orphans on two nodes, and twelve pairs side by side | Held, and the ninth is refused aloud |
| core-609 | 6,000 new schedules with `--subreapers --from 1110000000` | Held |
| core-61, room-408 | A script's machine is cut off with the matcher's. Also the plots `all_who_know` and `former_coordinators` of the promise check | **The counts were short, with no notice.** See [its runs](../promise-runs.md#before-lasting-work) |

## Cases that accept a failure

74 cases pass if their job fails aloud, so one could pass for a wrong reason. Their controls were run, and so were they, with each accepted failure printed.
Every such failure had the case's own cause. One control failed: that of `fuser-finds-the-jobs-writer-on-another-machine` still ran on a farm, which refuses `fuser`. It now runs on plain Linux, and the case demands the reason.

The 80 controls of `answers/` passed, in 267 s two at a time on three cores. They are now part of `make test`.

## Ctrl-C beside silent machines

Six to ten separate machines shared three cores, under a load average of over 100. Each had a group's leader, with a shell and a real program on every machine (`tests/cases/lib/wide_shot.sh`). One run each.

| Silent from just before the Ctrl-C | Prompt, s | The last healthy worker stops, ms |
|---|--:|--:|
| A plain machine | 3.6 | 24 |
| That of each coordinator and member of etcd in turn | 4.0, 4.2, 3.7 | 17, 67, 24 |
| That of the first process | 4.0 | 114 |
| The job's origin, for `vp kill --job` | 3.6 | 144 |
| Six machines of ten, 2 s apart, two of them after the Ctrl-C | 7.0 | 22 |
| That of a workstation's standby | 4.1 | 16 |
| That of a workstation's own node | 4.1 | **1,721** ([clients-900](../bugs/clients-900.md)) |

The targets are 5 s beside one silent machine, and 1 s for the workers.
