# A loan for programs that read a byte at a time

**The problem.** In [a promise check](promise-runs.md) on overloaded cores, `seq 2000 | while read n; do echo $n; done | sort -n` had not ended under bash after 62 s.
The record shows the loop `running` in five listings of that minute, so it was probably slow and not stuck. Bash reads a pipe one byte at a time, and the loop had been moved away from its pipe.
Each of its 8,893 reads went through two agents and two daemons, and back. Neither kind of loan helped:

- A home lends nothing of a pipe that a real program there may read, and for small reads it never looked whether one still could.
- An agent borrowed only after 256 KiB in 100 ms.

| Option | Trouble | |
|---|---|---|
| Let the home look, and lend to the node | Each byte still goes from agent to daemon. That loan needs two reads within 10 ms, so it stops just when the machine is busy | Reasoned only |
| Begin the usual intake sooner | It would fetch and give back 2 MiB for a few lines, and 20 ms without a processor ends it | Reasoned only |
| **Count the reads, and borrow one block for 250 ms** | Another reader may wait that long | Built |

A fork ends the loan and the count. So a loop that starts a program for each short line never borrows, and its children find the pipe as before.

Seconds for three runs of each in turn, on four cores of an idle machine, with the reader on another node. The outputs were equal.

| | bc261bad | 21d6dc57 |
|---|---|---|
| That loop | 5.4, 5.2, 7.9 | 1.25, 1.19, 1.30 |
| `dd bs=777` on 2.7 MB | 1.88, 1.82, 2.52 | 0.79, 0.98, 0.72 |
| 1,000 of `/bin/true` under bash, for the cost of [the mend of `wait`](bugs/streams-971.md) that came with it | 2.58, 2.57, 2.68 | 2.65, 3.97, 2.72 |

On a host with a load of 230, the old build took 6 to 15 s for the loop. The first version took reads of up to 256 bytes for small, and gained nothing for `dd`.

**`habits-18681`,** which was also late, was not stuck. It wrote a line about once a second to the end, each under `flock` on a file server.
A `torrent` job under seed 1410101 was given up after 70 s, when the others of that run took about 45 s in place of 4. It too seems only to have been slow.
Bulk pipes still need quick answers to stay on their fast path, and that is not mended.

## Gaps of pipes that remain

Nothing below was built. [Their figures](cost-to-programs.md) stand.

| Gap | Option | Why not |
|---|---|---|
| Input from the client's pipe, a round trip for each read | Give programs on the client's node that very pipe | Ctrl-C ends the outside writer at once, and reaches the job later. A program would see the end of its input first, and take a part for the whole |
| The same | Lend blocks of it | Nothing can be put back in a kernel's pipe, and a look by `tee` gives another reader the same bytes. The client cannot know that it is the only one |
| Real pipes under a bash whose stdin is the client's | Add the filter only at the first read | An empty pipe [rings no bell](pumps.md), so the agent would have to keep looking at every sleeping program |
| Bulk output to the client's pipe | Copy less | `memmove` has 26% of the samples from another node, and no other function has 4%. That alone could not bring 6.3 down to 4 |
| Bulk data through an agent | Keep freed buffers, as the daemon does | The agent's page faults have only 2 to 3% of the samples |
