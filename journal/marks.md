# Comparing machines without asking about each file

## The problem

Once [every path was compared with the model's](unlike-machines.md#every-path), a far `tar` took 103 times as long as on Linux, `grep -r` 123 and Python's imports 2.8. On a farm nearly every frame is far.
Each small file that a frame read cost a question through two agents and two daemons, in every job, on every machine, every 5 s. Surveys of folders covered only tests, and only where files' times were equal.

## Options

| | Why not, or why |
|---|---|
| Keep verdicts for the whole job | A shot of 200 frames on 1,000 machines has a first frame on nearly each |
| A digest of each whole disk, kept current by `fanotify` | Real machines always differ somewhere. A filter cannot see a path, so one difference anywhere brings back every trap. Reasoned only |
| [Compare nothing between machines with one kernel and the same mounts](paths/machines-with-one-kernel-compare-nothing.patch) | Built, and taken back. Far rows equalled those at home (`make` 2.4, Python 1.2), but only our rigs are such machines. It also kept them from testing the comparison |
| Let the frame go on, and compare behind it | A frame that has read an old file cannot be moved, only killed |
| Each machine remembers what it asked, and asks it all again at once | Every machine pays a first time, and the model answers 1,000 different lists |
| **The model remembers what it was asked, in order, and sends the marks of what came next** | Built (`src/likeness/marks.h`, `inventory.h`) |

It is read-ahead. The inventory is only a guess at what will be wanted, so it needs no invalidation: the model's agent checks each line again with one `statx`, and reads a file only if its time of change is new.
Marks that agree end the matter. Any that do not lead to the old question, so the rule for what counts as a difference is still written once. The surveys are deleted.

Questions to other machines from one far frame under `need -t`, by a counter in the agent. Three of each are its shell's.

| | Before | A later job |
|---|--:|--:|
| `tar` of 2,000 files | over 2,000 | 8 |
| Python, with numpy and five more imports | not counted | 8 |
| Blender's start | 443 to 460 packets | 13 |

Each also asked about one or two paths singly, and about each program that it ran.

**The first job is slower than it was,** since tests no longer have surveys: Python took 1.0 to 1.3 s and Blender 2.4 to 2.7, against 0.3 and 0.9 afterwards. That is once for each user and model, until its daemon restarts.

## What went wrong on the way

- **A test of a file was at first compared by its size alone,** since the bytes would be caught at the open. `cp` was then moved between its `stat` and its `open`, and would not copy a file whose inode had changed. A test now needs the same time, or the same bytes.
- **Windows that doubled with each question** made a program wait 7 ms for 2,048 marks of which it needed three. It now waits for 64, and more follow in proportion to what it used before.
- **`make` was never slow for the comparison.** It took 13 times Linux's time with nothing compared. Its `posix_spawn` sets the user IDs that it already has. Under root we took that for a change of user, read two files of `/proc` for each path, and never lent the listener. That alone, with the memo below, gave 4.5.

## The screen

What is left is the trap. A `stat` cost 18 µs, of which the walk's twelve system calls were most. The borrowing thread now walks to each local folder once in an epoch (`src/files/walk_memo.h`), which gave 7 to 8 µs.

[Six ways of sharing a core](paths/screens-ways-of-sharing-a-core.patch) were timed in turn, at -O1 on four cores. These are milliseconds, each the median of five.

| The thread wakes on its asker's core | Textures | Python | `make`, 20 files |
|---|--:|--:|--:|
| Linux | 11 | 126 | 106 |
| After two quick questions in a row, as it was | 22 | 196 | 657 |
| After two, however slow | 22 | 160 | 610 |
| Whenever it was asleep | 27 | 162 | 682 |
| After eight, and it spins for 30 µs before that | 24 | 162 | 571 |
| Always | 47 | 163 | 792 |
| **After eight, however slow** | 24 | 162 | 529 |

A program whose log is on another node has each `fstat` trapped. Those are now asked: 5.6 µs against 13.6 for a real descriptor, and 40 `cat`s in 171 ms against 189.
One of the log itself must be made again under ptrace, and took 270 µs against 160. That second trip costs about 100 µs, and every open of a file on NFS still pays it.

**A far frame still costs more than one at home,** and will for as long as its looks are trapped. `find` does little but `stat`, which takes Linux 0.4 µs. Only `uncompared = ["/*"]` removes the traps.

## What a far program waits for

A temporary log in the agent counted these, each for one frame with its shell.

| | Calls on the borrowing thread, about | Waits for marks: a first job | A later one |
|---|--:|--:|--:|
| `true` | 30 | 30 | 3 |
| node's start | 50 | 16 | 7 |
| Python, with numpy | 1,300 | 331 | 8 |
| Blender's start | 2,000 | 718 | 50 |
| `find` | 2,200 | 144 | 8 |
| The bash loop | 9,700 | 70 | 56 |
| `make` | 50,000 | 769 | 51 |

Two changes followed.
- **A wider memo.** Processes with one root share it, and a folder is reached by one `statx` from the one above. It also serves missing folders, and links within a folder. `tests/agent/walk_memo_test.cc` holds it to the whole walk.
- **Wide windows.** Libraries lie scattered among their folder's lines in the inventory, so Blender used a few marks of each 64. Once an agent has 768 marks, 2,048 follow each question. The model then sends more lines in fewer messages, which we did not measure on a large farm.

These are far ratios to Linux, with the three builds timed in turn on a quiet machine. Each figure is a median of three.

| | Python | Blender's start | ffmpeg | `make` | Bash loop |
|---|---|---|---|---|---|
| Neither | 1.51, 1.19, 1.48 | 1.38, 1.45, 1.46 | 1.28, 1.25, 1.33 | 7.1, 7.4, 6.7 | 5.0, 5.8, 5.8 |
| The memo | 1.72, 1.71, 1.62 | 1.36, 1.40, 1.29 | 1.35, 1.23, 1.33 | 6.1, 6.9, 6.3 | 4.9, 4.8, 5.6 |
| Both | 1.73, 1.46, 1.76 | 1.23, 1.29, 1.30 | 1.28, 1.20, 1.26 | 6.1, 6.1, 6.1 | 5.0, 5.4, 5.6 |

So the memo gains about a tenth for `make`, and the windows a twentieth for Blender. Both are near the noise. **Python looks slower,** by 10 to 25 ms in the median.
Its 1,694 paths, replayed through the memo alone, took 3.3 to 4.2 ms against the old one's 4.4 to 5.8, so the walks are not the cause. We found no other.

The targets came from a prototype that compared nothing, on a machine where traps cost less: 2262ee74's far `find` gave 18 there and 41 here, and its `make` 4.2 and 12. The prototype's `stat` took 16 times Linux's, as ours does.

Not built:
- Fetching the first marks while a program starts. It would hide one of the waits of `vp run true`.
- Settling all of a folder's missing names by the mark of its names. A first job asks about three such names for each Python package, and twice under a tag.
- Asking about `F_GETFL` in place of a ptrace stop, which `find` and `tar` pay for each folder.
