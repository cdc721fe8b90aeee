# Output that does not wait, and input that is lent

**The problem.** Every line that a shell printed or read was a round trip to its client. A loop of 20,000 lines on another node took 21 to 52 times as long as in
dash. In the main job, each group leader's last line and its acknowledgement stood between the leader's end and its parent's hearing of it.
[We had chosen that](stream-calls.md) because writing behind needs a flush before everything that a process can cause, and each one forgotten is a reordering.

## The options

| Option | Trouble | |
|---|---|---|
| Everything waits for the node's whole queue | A worker's exit waits for the line of a leader that it has never heard of, which puts the round trip back into Ctrl-C | Reasoned |
| Track causes through every local signal, fork, status and read | Right, in an earlier model, but each new way of influencing a process must remember to pass the debt on | Modelled only |
| **A debt passes by fork and status, and everything else waits for it** | A `kill` just after an `echo` costs a round trip, as the `echo` used to. Built | |
| An exit only names its lines, or the job's status passes its last line | One crash gives status 0 with a line missing | Modelled |
| A signal or a move carries lines too | A process speaks after it was reported dead | Modelled |

That rule alone would have left `producer | while read x; do echo $x; done` at a round trip a line, since each read is a call on another stream. So a pipe or file that only shells on this node
can see takes on the debt, and other nodes' calls on it wait in its place.

**Loans end by themselves.** Calling a loan in needs the client to address a node, and to know when one is dead. A loan that lasts 10 ms needs neither: other readers wait it out, and the next to ask
tells the client if the borrower has died.

[Pipes and files on other nodes](pipes-behind.md) came later, on the same backlog.

## What it gave

`bench/lines.py`, on four nodes of a shared 32-core machine at a load of about 30. The times include the start of `vp run` and a move. "Before" is one run, and the others are medians of seven.

| 20,000 lines, in ms | dash | Before | After |
|---|---|---|---|
| Printed | 59 | 3,051 | 26 |
| Read from the client's stdin, a file | 122 | 3,025 | 30 |
| The same, a pipe | 71 | 2,960 | 25 |
| Read and printed | 137 | 6,021 | 30 |
| Read from a file that the script opens | 110 | 3,246 | 33 |
| Read from a program, and printed | 164 | 3,972 | 59 |

We had thought of a script's own file as local, and so as fast. Each line was a round trip to the job's agent, which left that row at 7.5 times dash's time, until the home read ahead.

The main job on 50 nodes of that machine showed no difference beyond the noise: Ctrl-C took 18.1 and 18.6 ms at the median against 19.0 and 36.8, in alternate runs of 25 trials. A round trip costs little there.
It was not timed on separate machines. That no leader's exit waits for the client is held by a simulated test, in which the client acknowledges nothing.

## What we got wrong

- **A move under a silent client took the whole backlog along, and we appended it without looking.** Processes that moved back and forth doubled it each time, and a fault test never ended. Entries are now known by their origin.
- **A shell that had exited waited for its output as a dying process.** It could then not be moved, so a drain would have waited for a silent client, and SIGKILL gave the status 0 that it had meant to. Three older tests of stopped
  clients failed. It now waits alive, just before its exit, which is where it would have been had the write waited.
- **A real program's node refused a report that carried output, until that was safe.** An exit in transit holds up listings, so with a stopped client `vp ps` failed. The status is now recorded at once, and only kept from the program.
- **We meant to forbid success whenever SIGKILL passed output.** But the lines are usually still delivered. Only the client knows whether its connection broke, so it decides.

## Do the checks notice?

The model, `models/write_behind.py`, found nothing wrong in 16.6 million states of 167 jobs, and each of its 13 rules is caught when taken out. It leaves out pipes, stops, credit and silent clients. The three random simulated tests
passed 2,500 seeds each. We then took 19 checks out of the code, one at a time. Those tests and the first directed ones caught only 10: a move that does not wait still carries its debt, so it goes wrong only with a second fault.
A table of scripts with one slow route, and two more tests, catch the other nine.

## Two gaps that a second reader closed

**A line could be lost with the process that answered for it.** An exit or a move copies lines to another node. If that node died while the client was away, the job could end with status 0
before the first node had sent them again. The first node now keeps its part in the job until the lines are safe, so the line is delivered and nothing need be reported. SIGKILL and drains still pass, and note the doubt.
We thought of only noting a doubt when the other node dies, but that fails jobs whose output then arrives whole.

**A line could follow word of its writer's death.** A move passes a silent client because the gateway has put the line ahead of all that follows. A broken connection undoes that order. The options were only reasoned about.

| Option | Trouble |
|---|---|
| No move passes a silent client | A drain must, and `vp migrate` would hang on a stopped `vp run` |
| The old node drops the line | It was seen to move afterwards, so the line must be safe; and other processes' lines may depend on it |
| The parent takes a copy | A pipe's reader can see the death too |
| Every node adds the line to its own backlog at the death | A parent hears of a death at once, before the view settles, so its own line is there first |
| **Every gateway is given the line inside the view's barrier, and pauses until then** | A message to each node, but only when the very node that the process moved to has died. Built |

At first the pause ended after a second even if the view had not settled, or a second silent node would have held every job's output beyond the promised 10 s. That let the order break if the old node was also silent for that second.
But only a client that has been silent, or has reconnected, can have let a move pass its output. So those clients now pause until the view has settled, however long that takes, and the rest do not pause at all.
One silence of 250 ms at first marked a client for good. In [a campaign](promise-check.md), overlapping faults then held such a client's output for 18 s, and with it a report of a death. The mark was next made to end when the client had answered all that it was sent.
The following campaign showed that the pause itself could break the order: a third node died during it, and its parent's report of that was among the last words, which overtook the dead process's held lines.
So last words now take [their place among what is held](faults-found.md#last-words-that-passed-a-dead-processs-lines). And only a reconnected client pauses: on a first connection, what a move has passed is already ahead of any report.

**A node's first write after `vp run | head` had closed used to succeed,** and we had left it, since knowing sooner would cost each worker's first line a round trip. That was wrong once some process had seen SIGPIPE: a loop
that put each `echo` on another node went on, and with a pause between them it could go on for ever, as nodes forget a job that has left them. Telling all 1,000 nodes would cost a message each, and they would not know when to forget. So the
knowledge travels with what could act on it: exit reports, moves and placements. A signal does not carry it.

**A program's last lines could follow the report of its SIGSTOP,** because the core reported the stop when it had decided it, and the program ran on until its agent heard. The report now waits for the agent's word, and then for the debt.

**Left as it is.** When SIGKILL passes output, `vp wait` prints the doubt but keeps the status, since only the job's own client can know whether anything was lost.

## Three ways in which a silent client still held up a drain

**A read that cannot be undone.** When a pipe may have a real reader at its home, bytes that were read for another caller cannot be put back, and their answer waited for the client with the call in flight. Such a caller cannot be moved.

| Option | Verdict |
|---|---|
| Give the answer when a node is draining | Reasoned only. The reader's output could reach the client ahead of the output that caused it |
| Put the bytes in front of the pipe, for whoever asks its home next | Reasoned only. The real reader would get later bytes first, and would never see these if the caller was interrupted |
| **The home keeps the bytes under the request's name, and the caller collects them** | Built. The call waits, cannot be interrupted, and moves with its process. The bytes move with the pipe. Those of a killed caller stay until the pipe is closed |

**A pipe that only the backlog holds.** The test for the first also drained the writer's node, which kept the pipe. We guessed that waits which began before the drain were never looked at again.
That was so for a close, and they are now woken, but it was not the cause. The empty write that stands for a pipe's warnings was queued behind the client's output, and held the write end as if it were a process.
A drain now hands over a stream whose ends are held there only by a backlog.

**A signal.** A real program's `kill` waited in the daemon for its sender's output. It is now handed back unmade when the sender is frozen, and the program makes the call again.
