# Changed tests and arguments that came with lasting work

Read by someone who wrote none of them. The verdicts are model-labelled, and come from reading.

| Argument | Verdict |
|---|---|
| [limits-5](../bugs/limits-5.md): a hand-written `system` cannot be told apart | Accepted. The two programs are the same until after the Ctrl-C must be answered |
| [shell-6](../bugs/shell-6.md): `$$` of a standalone shell cannot be a PID of the machine's | **Not accepted** for `$$`. It shows that a fix is costly. A check for a stale lock is still told that a living script has gone |
| [programs-17](../bugs/programs-17.md): as after a power cut | Accepted as a stated limit, which is no fix |
| [room-72](../bugs/room-72.md), [core-61](../bugs/core-61.md) | Accepted: the doubt is now said in a field. One gap of room-72 is named in its entry, and has not been staged |

| Changed test | Verdict |
|---|---|
| The two cases of streams-411 | They accept a refusal only with its reason, and one demands that no input was taken. `POLLHUP` is still required |
| [Progress under churn, and a listed zombie's group](../retired/settling.md#with-the-census) | The first is now the contract's sentence. The second allows the same row sooner |
| `timer-whose-interrupt-is-late-expires-after-a-move` | Closer to what a kernel does, with the same demand |
| The two cases of robust mutexes, `need-without-a-cgroup-...`, `Progress.CountsThatDiffer...` | Weaker on purpose. Each still fails on a silent wrong answer |
| Two tests in `e2e_vsh` | They relied on the bug. Their replacements ask what `sh` does |
| `program-of-a-stopped-node-writes-nothing-after-its-death` | Its writer ignores SIGTERM so as to reach the same question |
| `ShotCrossings`, with less jitter in the store | Its premise is that other delays are far below a crossing. The limits are the same |
| Three cases that fork 275,000 times and not a million | As far beyond a node's PIDs as before |
| The two cases of WAL databases, and that of promises-155 | Weaker on purpose, as stated limits. The first two demand status 1 and the reason |
| `reader-sees-the-end-of-closed-output-when-vp-run-exits` | Sound for the stated limit. But streams-231 is **not merely late**: a job that waits for its reader still hangs, with no word |
| The compressed night's Makefile, with its rules written out | The loss that it met was told, as promised |

## What was tried against the new work

| Feature | Tried | Found |
|---|---|---|
| `need -i -o`, `vp resume` | 39 scripts and changes, and five losses of the script's machine | A redirected stdin was dropped, which gave an empty picture with status 0. Mended |
| `--on`, `--timeout`, `--evict`, deadlines, `transient` | About 25 scripts, with bad options | One recipe of `make -j` was not retried, and a `--retry` job was not run again after a deadline. Both are mended |
| Machines that differ | 25 ways to use an old file, and eight of a machine's own | Any name with `cache` in it went uncompared. Mended. Two files above 1 MiB with the same size and time still count as the same, and a file that only the frame's machine has is used |
| Appends to the client's own file | 13 scripts, and five faults | Nothing |
| `reconnects` | A drain beside a lost machine, an `undrain` and a Ctrl-C | Nothing |
| 4,080 nodes | Nodes 1024, 2049, 4079 and 4080 among twelve. Three jobs of 150,000 from one node, as a node dies. A count of 3 while each coordinator is paused and cut off | Nothing |

Of [the earlier finds](mended-bugs-of-wrong-answers.md), those of moves-8 and files-85 are mended, and that of limits-6 but for `pidof`.

The simulator's later [excuse for a zombie that was lost in the middle of a change](../retired/settling.md#with-the-census) was read too. It allows only what is allowed a moment later.
