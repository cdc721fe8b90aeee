# The client: a short path, and a node that may vanish

Figures are from a shared 32-core machine with a load average of 10 to 130, so they are upper bounds.

## Ctrl-C's path through `vp run`

The question "has the job ended?" is put to the ledger when the job starts, and the interrupt needs no look-up, since the
kill checks permission itself. Signals arrive by `signalfd`, so there is no handler and no self-pipe. `strace` shows six
system calls between waking for SIGINT and the `sendto`, and none that waits between the status's arrival and the exit.
For a job of one process on 16 nodes, over 200 runs at load 130: SIGINT to exit 5.9 ms at the median (dash: 0.5), and
start to first output 16 ms (dash: 3.7).

Only the named subcommand's options are built. Static linking was tried, timing `vp --version` 500 times at load 10:

| | Median, ms |
|---|---|
| `/bin/true` | 1.3 |
| Shared libraries | 5.4 |
| Static libstdc++ (fmt and Abseil still load the shared one) | 5.8 |
| And libedit | 5.4 |
| And OpenSSL | 4.3 |

A millisecond of a launch, and nothing of Ctrl-C, is not worth cutting `vp` off from OpenSSL's security updates.
The middle rows misled us, since the shared libstdc++ was still loaded. [Without it](fixed-tail.md) the gain is real, and `vp` is now linked that way.

`vp ps --json` on 16 nodes at load 130: 20,000 rows in 45 to 60 ms, and 804,000 in 2.1 s with 213 MiB. Rows are formatted
straight to text; the JSON library is used only to escape a string that needs it.

## Leaving a node is not vanishing

A closed connection means that the client has gone, and its job is hung up. But a client also leaves a node that is
merely paused, and that node will wake to find the connection closed.

- *Say goodbye first.* Not built: a node that writes before it reads gets EPIPE, and may never read the goodbye.
- **Never close it.** The client keeps the lines it has left. The old node hears from the ledger that it has been superseded.
  For a connection that really does break, the node waits 1 s and asks the ledger whose the job is before it hangs up.

An `attach` can also lie in a paused node, and later overtake the client's newer one. So a client has one token for all
its connections, and one that is turned out by its own token attaches again instead of giving up.

**A hang, seen once in 37 runs at a load of 1,000.** A child's death was printed, and `vp run` had not ended a minute later. We guessed a starved
etcd. So we gave the simulator a client that changes node as `vp` does, and required the job to end once faults stop
(`tests/client/job_path_test.cc`). The tenth seed hung. A client that changes node twice before etcd has stored the first change gets the
same sequence number at both, and the higher node wins the merge. The loser watched only for a higher *number*, so it kept the client,
while the job wrote to the winner, down a line that the client no longer reads; and a process with a write in flight could not be killed.
That fits what was seen, though we have no trace of that run to prove it. A seat now watches for any that supersedes it. Reading for the same
mistake found two more ways to miss a client that had vanished. Since then 40,000 schedules have all ended. The hang needed both
faults, so with either mended the random test passes: each has a test of its own in `tests/client/lost_client_test.cc`.

**Ctrl-Z.** A stopped `vp` cannot reconnect, so the death of its node used to hang its job up. It now says that it is stopping, the ledger
records that, and the job waits a day instead of 10 s. A helper process that kept the connection would also cover SIGSTOP, and notice a SIGKILL
meanwhile; we did not think that worth a second client.

Silence is counted in ticks and not by the clock, or `fg` after Ctrl-Z would look like a dead node. A command that leaves a
silent node doubles its patience, because its own request (a list of 800,000) may be what kept that node busy.

## Retrying without a wrong answer

| Call whose node is lost | The trap | What `vp` does |
|---|---|---|
| kill | The first attempt killed the target, and the second says "no such process" | Says that the outcome is unknown (75) |
| migrate | `retry` promises that the process has not moved, but the first attempt may have moved it | Stays with a silent node until another says that it is down; then asks until the answer is final. If no node is left it says `unknown` (69), where at first it said `retry` |
| run | A second job | Stays likewise, and never repeats it |
| ps | Rows twice | Drops what had come |

At first a start, too, left its node after 2 s of silence. With 1,000 nodes on TLS at load 240 that made `vp run` fail with
no fault at all: only the cluster can tell slow from dead, so now `vp` asks it.

## Line editing

The editor is in `vp`, so no keystroke crosses the network and the shell knows nothing of it: when the shell's own group
reads a terminal in canonical mode, whatever was written since the last newline is the prompt. Three things went wrong:

- The foreground group comes from `tcsetpgrp` as a bare number, so comparing whole IDs never matched and nothing was edited.
- libedit turns on `INLCR`, so lines pasted behind the one being edited came out ending in CR and never ran.
- The wait for a key spun a core: each empty read replaced its watch, and the cancelled watch woke the loop. Every test
  of editing passed; `strace`, run for the bug above, showed it. A test now counts processor time at the prompt.
