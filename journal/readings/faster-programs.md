# Faster programs, tried from outside

By someone who wrote none of the changes. Builds were at -O1.

## Against plain Linux

Scripts ran on plain Linux, and then as jobs on four machines, under `vsh` or bash, with output to a pipe, a terminal, `>` or `>>`. Meanwhile processes were moved and stopped, and nodes drained or crashed.
Status and bytes had to be equal. After a crash a job could instead say that it had failed, and ordered output then had to be a prefix.

| Scripts | Builds | Runs | Differences |
|---|---|--:|---|
| 19 of pipes: threads, timers, shared readers and writers, `splice`, `O_NONBLOCK` | fb20f5b2, 2c2ee7e7 | 789 | None |
| 9 of order between programs | fb20f5b2 | About 200 | Turns that are passed through a named FIFO do not order output. That was so before pumps, and no order is promised through a program's own files |
| 14 of files with one writer, who is then joined | fb20f5b2, 2c2ee7e7 | 180 | None |
| 14 of fork, exec, `/dev/stdout`, `/proc` and locks | 06606815, 2c2ee7e7 | 1,340 | Two, where the script itself passed over a killed stage |
| SQLite writers and `WNOHANG` waits beside fast timers | 4871f0db | 177 | None |

## Other trials

| Of | Trial | Result |
|---|---|---|
| Comparing machines | About 30 ways for machines to differ, changed between jobs on either side | **Two wrong answers,** both older than marks: [files-950](../bugs/files-950.md) and [files-951](../bugs/files-951.md). Both fixes held. A file that a machine changes after the job began is not compared, as documented |
| [streams-610](../bugs/streams-610.md) | 282 jobs appended to shared logs, while nodes paused and coordinators died | No line of a job that gave 0 was lost or repeated. The longest took 10.6 s |
| [clients-920](../bugs/clients-920.md) | 13 uses of a stream's name | A rename on another machine did not show, and `-ef` in `vsh` was false. Both were mended |
| The client's own output file | Second writers, make, moves, a drain, Ctrl-Z, a crash, a pause and a full disk | No line was lost, repeated or overwritten |
| `set -e` running ahead | 13 ways to harm a file after a refused `echo` | None did |
| One plan for a large launch | 1,860 workers on 270 nodes, beside drained nodes and a dead one | All ran, and none on a drained node |

## Changed tests

| Test | Verdict |
|---|---|
| The scenario `confirmed-by-the-next-tracker`, `wide_launch_test.cc`, `open_bugs.py`, `is_open_pump`, and five cases of `holes/` that encode a request | As strict |
| `frame-writes-its-own-log-directly` | Stricter |
| `test_output.py` | It had ceased to kill a running writer of a terminal. That round was put back |
| `gulp` in `counting.c` | **Slightly weaker.** It infers a loan from its own speed, where it used to see one |

The promise check's [own replacements](../promise-runs.md#with-every-promise-of-lasting-work-judged) were read by someone else, who refused one.
