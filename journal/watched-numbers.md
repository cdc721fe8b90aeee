# Trapping reads and writes by descriptor number

**Problem.** A program with any stream of the cluster's had all its reads and writes trapped, and only one with a single thread got a [shortcut](conduits.md). At 2262ee74 a threaded `read` of a private file cost 55 times Linux's, and `writev` 72.
A far frame's own log cost a round trip for each line.

## What was built

**Watched numbers.** The filter traps transfers only under the numbers that hold a proxy, and whatever copies one. A copy under a new number adds a filter first. A proxy can also be opened anew, as by `/dev/stdin`, so a program with a readable one has its opens trapped, and one with a writable one has its opens for writing trapped.
inotify would need no trap, but tells too late for a read that does not wait, and a user has only 128 instances.

**A file goes to its only writer.** We first asked for it as the program started. That held each start up for the search for hot folders, and for the old node's close. It is now asked for after four writes, and exchanged under the running program.
Its number stays watched, so each write still costs a question to the agent, until a shortcut is made. `vsh` keeps a foreground command's redirections open itself, so only `&` frames gained there. [It now comes before the start after all](own-files.md).

Ratios to Linux from `bench/tax/run`, as medians of three, on four cores of a busy host. The builds ran one after the other, and the new one had less optimization. A row's runs differed by up to 1.7 times.

| | 1c6d9aaa, home / far | Now, home / far | By |
|---|--:|--:|---|
| `read` | 4.8 / 4.3 | 1.4 / 1.7 | Watched numbers |
| `read`, threaded | not run | 1.2 / 1.2 | Watched numbers |
| `writev` | not run | 1.6 / 1.9 | Watched numbers |
| Textures | 10 / 11 | 1.7 / 3.1 | Those, and the lighter screen of paths |
| A renderer's `>log` | 2.5 / 9.2 | 2.3 / 2.4 | The file's move |
| A renderer's `>>log` | 2.4 / 9.6 | 2.9 / 2.8 | The file's move |

## Pumps, which lost data

[The patch](paths/pumps.patch), on 55201e85, gives each program a real pipe for the job's stdout, sweeps it before each message to the daemon, and deletes the shortcut and the conduits.
Bulk output to a client's pipe took 4.6 times Linux's at home and 6.7 far, and lines 2.7 and 8.8, in three runs on a busy host. The case of [streams-237](bugs/streams-237.md) passed.

But a write to a pipe whose reader has gone then succeeds. `cat part && rm part` removed the part, with status 0, which is [clients-555](bugs/clients-555.md) again. The patch tries to turn such a writer's status into SIGPIPE. That did not work as written,
and could never cover a shell's `echo x && rm part`, or `tar --remove-files`. The client would have to tell every node of the close. The patch's pump for terminals is also refused by the daemon.

Without pumps, bash's children inherit trapped numbers 0 and 1 for their real pipes and files. So the shortcut stayed, until [pumps were plugged](pumps.md).
