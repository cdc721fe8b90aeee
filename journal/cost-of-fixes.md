# What the fixes cost

We compared 0.2.0 (f0d7619) with 1ce4394, which has most of [the fixes](bugs) but not the last few. They ran alternately, three times each, on one machine of 32 cores.
Every status was right in every run. The machine's host was busy during the second run of the new build and the third of each, so we give every run, in order.

| In ms | 0.2.0 | With the fixes |
|---|---|---|
| The main job, Ctrl-C to prompt: median of 30 trials | 21.8, 23.7, 37.5 | 23.6, 41.7, 33.5 |
| The same, worst trial | 25.6, 30.2, 75.3 | 26.7, 82.3, 60.5 |
| The main job, launch | 64, 70, 122 | 72, 127, 108 |
| 2,000 real programs on 200 nodes, Ctrl-C to prompt: median of 8 trials | 38, 42, 321 | 40, 505, 40 |
| The same, launch | 255, 291, 767 | 278, 817, 271 |

Only the first pair ran on a quiet host. In it the main job's Ctrl-C took 8% longer and its launch 13%, and the real programs' 4% and 9%. The runs of one build differ
by more than that, so these figures show only that there is no large loss. Thirty trials give no 99th percentile.

Some calls of real programs have become much slower. These ran under bash on three machines made of namespaces, with `--place here`.

| In ms | 0.2.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| `cat` of 20,000 empty files | 402, 380, 419 | 5,404, 6,512, 6,414 | 16 |
| `stat` of 20,000 files | 5,940, 6,045, 7,056 | 22,797, 26,520, 26,902 | 4.4 |
| 200 MiB of output to the client | 505, 570, 551 | 1,245, 1,080, 1,412 | 2.3 |
| Starting `/bin/true` 500 times | 2,088, 2,200, 1,894 | 1,942, 2,152, 2,182 | 1.0 |

On a farm of several machines every `open`, `stat`, `access` and `unlink` is now trapped, since vproc must know which local files a process has looked at
([files-3](bugs/files-3.md)). Output goes in smaller pieces, so that no small write is torn. We take those for the causes, but have not profiled them.

Each bug's own file has its other costs, most of which were not measured. The figures in [the documents](../docs/performance.md) are from before the fixes.

## With the later fixes

We compared 0.2.0 with a78541f in the same way. Every status was right again. The real programs' shot was not timed this time.

| In ms | 0.2.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| The main job, Ctrl-C to prompt: median of 15 trials | 22.7, 20.8, 26.9 | 24.9, 22.4, 28.2 | 1.1 |
| The main job, launch | 69, 64, 73 | 78, 71, 86 | 1.1 |
| `cat` of 5,000 empty files | 170, 134, 121 | 1,297, 1,460, 2,517 | 11 |
| `stat` of 5,000 files | 1,414, 1,315, 1,149 | 4,981, 5,882, 6,669 | 4.5 |
| `chmod` of 5,000 files | 67, 75, 61 | 1,291, 1,759, 1,794 | 26 |
| Making 2,000 files in `/tmp` | 640, 566, 569 | 982, 1,495, 1,237 | 2.2 |
| 200 MiB of output to the client | 556, 559, 530 | 1,112, 1,169, 998 | 2.0 |
| Starting `/bin/true` 500 times | 2,140, 1,755, 1,638 | 1,679, 2,403, 2,125 | 1.2 |
| Six bashes, placed at random, that each open one log 300 times to append | 229, 171, 163 | 1,334, 2,506, 3,563 | 15 |

`chmod` and its kin are trapped since [files-81](bugs/files-81.md), and a real program's appends go to the log's keeper since [moves-50](bugs/moves-50.md).
By reading, such an open can also wait for as long as a view is unsettled. The promise check saw 7 s.

## With the latest fixes

We compared 0.2.0 (f0d7619) with b41d5a8. They ran alternately, three times each, on one machine of 32 cores. Every status was right in every run.

| In ms | 0.2.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| The main job, Ctrl-C to prompt: median of 15 trials | 21.4, 22.1, 23.8 | 23.8, 24.4, 22.2 | 1.08 |
| The main job, launch | 69, 70, 73 | 71, 76, 66 | 1.02 |
| 2,000 real programs on 200 nodes, Ctrl-C to prompt: median of 8 trials | 38.2, 42.6, 37.5 | 41.4, 40.1, 40.8 | 1.07 |
| The same, launch | 242, 278, 238 | 274, 270, 271 | 1.12 |

In every row the two builds' ranges overlap, so these figures show only that there is no large loss. The calls on files and the output to the client were not timed this time.

Two more costs were seen on a crowded machine, in one or two runs each. 6,000 appends under one record lock took 27 s against 7 s before [files-96](bugs/files-96.md).
And `vsh` making and removing files in `/tmp` takes 2.1 to 2.7 times as long as before the later fixes, for which [some cases have longer limits](bugs/checks-105.md).

## With the fixes to clients and to the operator's tools

We compared 0.2.0 (f0d7619) with 361303e in the same way. Every status was right in every run. The real programs' shot was not timed this time.

| In ms | 0.2.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| The main job, Ctrl-C to prompt: median of 15 trials | 22.5, 21.1, 21.8 | 22.5, 22.5, 22.6 | 1.03 |
| The main job, launch | 67, 63, 63 | 70, 71, 70 | 1.10 |
| The main job, Ctrl-C in mid-launch: median of 5 trials | 34, 33, 34 | 45, 40, 33 | 1.2 |
| `vsh` reads 20,000 lines from the client's pipe | 34, 35, 26 | 2,473, 2,541, 2,514 | 74 |
| `vsh` writes 20,000 lines to the client's file | 51, 32, 35 | 35, 53, 35 | 1.0 |
| A real program writes 200 MiB to the client's file | 882, 816, 734 | 1,142, 1,201, 1,090 | 1.4 |

The client's pipe is no longer lent ([clients-264](bugs/clients-264.md)), so each line that a shell reads from it takes a round trip. A list that is given as a file is still lent.

## With the fixes of protocol 6

We compared 0.2.0 (f0d7619) with 9100a0c in the same way. Every status was right in every run. That build lacks [core-460](bugs/core-460.md) and [streams-590](bugs/streams-590.md), whose entries give their costs.

| In ms | 0.2.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| The main job, Ctrl-C to prompt: median of 15 trials | 21.7, 23.4, 24.3 | 21.8, 24.4, 23.1 | 0.99 |
| The main job, launch | 64, 69, 66 | 71, 77, 69 | 1.07 |
| The main job, Ctrl-C in mid-launch: median of 5 trials | 37, 40, 35 | 36, 42, 35 | 0.96 |
| 2,000 real programs on 200 nodes, Ctrl-C to prompt: median of 8 trials | 37.8, 43.5, 43.2 | 40.1, 38.9, 37.7 | 0.90 |
| The same, launch | 233, 316, 267 | 271, 275, 250 | 1.01 |
| `vp run seq 3000000 >file` | 128, 139, 130 | 1,757, 1,838, 1,649 | 14 |
| 30,000 lines from `python3 -u` to the client's file | 474, 597, 524 | 14,594, 17,283, 15,581 | 30 |

In the first five rows the two builds' ranges overlap. The last two are the cost of [clients-262](bugs/clients-262.md): each write of a real program to the client's file now waits for that file's answer.
From a workstation each such write also takes a round trip of the network. Output to a pipe or a terminal is still written behind, and a detached job writes its file itself.

## With 4,080 nodes and lasting work

2262ee74 against 2fb3e1ed, alternately, on a quiet machine of 32 cores: `bench/main_job.py --nodes 1000 --trials 40`. Every status was right.

| Medians, in ms | 2262ee74 | 2fb3e1ed | Ratio of the medians |
|---|---|---|---|
| Ctrl-C to prompt | 21.4, 21.6, 21.8 | 22.4, 22.4, 22.0 | 1.04 |
| Launch | 65.1, 67.5, 66.5 | 73.0, 71.6, 67.7 | 1.08 |
| Ctrl-C in mid-launch, 13 trials | 36.2, 38.2, 36.8 | 38.7, 38.0, 42.0 | 1.05 |

The first two rows are slower, and their ranges do not overlap. We have not profiled it. A set of nodes is now four times as large, and a job and an exit's report have more fields.
