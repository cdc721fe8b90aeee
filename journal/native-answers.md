# Small wrong answers to real programs, and saying what cannot work

Each of these was found by a small program that passes on Linux. They are now in `tests/native/test_answers.py`. [Mutexes](native-mutexes.md) have a page of their own.

## Ctrl-C during a move

Ctrl-C gave up the move, but the asker tried again at once. A python3 of 2 GiB was frozen anew, and killed in mid-handler when its grace ran out, 5 times of 5.
A job that has had Ctrl-C ends within its grace whatever it does, so no real program of it is moved any more. The error is a retryable one, or a drain would give up over a job that has two seconds to live.
Managed shells still move, since that costs them no time. Holding moves for a fixed while was rejected: the grace is the user's to choose.

Later such a move was made to wait rather than fail. That held up every program that was executed during the grace and had a seat on another node, since a program asks for that move itself and does not begin without the answer: a script's cleaning up stood still until it was killed. A move that the process itself awaits is now refused, and the program starts where it is. The check is in the core and not at the exec, because Ctrl-C may come after the move was asked for.

## Stops that a program could notice

We stop a thread for a move, for a blocked signal, and (the kernel does) for every ignored one. Three kinds of call gave that away.

- **A call with a mask of its own,** such as `sigsuspend`. The kernel puts the thread's mask back before it restarts the call, and a signal that only the call had blocked got in. Such a thread is now led back into the call with every signal blocked.
  That is done only if the call blocks more than the thread does, which is rare, and if no signal is about to end the call: otherwise it would be led back for ever.
- **`epoll_wait` and `semtimedop`** would start their timeouts again. So a blocked group signal spared a thread in them, which could then see an end of file first. Now their deadlines are noted as they begin, at the price of one stop for a call that may wait, and nobody is spared.
- **A relative futex wait** began again at each move. Its deadline is the kernel's secret, and trapping every futex call is out of the question. It now returns early, which its callers must allow for anyway.

A write that had been taken up again after one stop came back short if the next stop cut it too, and was over before we looked. We saw that once, under load, in `test_moves.py`, and found the cause by reading.

**A fast timer whose signal is ignored** stopped a thread for good: the next tick was there before it could run.

| Option | Trouble | |
|---|---|---|
| Block the signal behind the program's back | It would show in `sigprocmask` and in children, unless every call were trapped | Reasoned only |
| **Slow a timer of under 1 ms while its signal is ignored, and report the old interval** | Three more kinds of call are trapped. A program that blocks the signal later, and counts overruns, counts too few | Built |

## PIDs that named strangers

Where `pid_max` is 4,194,304, as under systemd, the PIDs of nodes 1 to 3 were also possible real PIDs. `pkill` could then pass a real PID to `kill` and hit another job, and `/proc/$!` could name anybody.
Translating real PIDs in `kill` was rejected: `pgrep` and `kill` may run on different machines, and it would silently miss the job's other nodes. Cluster PIDs now begin at 2^22. They must stay below 2^30 to fit in a mutex, so the highest node is 1,020 and not 1,023.

`ps` turned out not to work at all ("fatal library error, lookup self"), as it looks for `getpid()` in `/proc`. For the same reason `pgrep -f` would match itself. A short list of such tools now get their real PID. That is a stopgap until `/proc` knows cluster PIDs.

## The parent's death, and siblings

The child's node always learns that the parent has gone, from its last word or after its node's failure. `PR_SET_PDEATHSIG` hangs on that one place. The signal's number is among the record's extras, so a plain process carries nothing more.
Linux sends it when the parent *thread* ends, which its users regard as a fault; we wait for the process.

`CLONE_PARENT` is a fork on the parent's behalf, if the parent is on the same node. Otherwise it would need a protocol of its own, to enter a child in a table that may be moving or dying. We did not build one: the call fails, and says why.

## Saying what cannot work

A message on the program's own stderr may go to `/dev/null`, or into its data. So it is a notice of the job's. Notices were told only at the end, which is no use if the job hangs for that very reason.
The client's node already has a question outstanding at the ledger, and a program's notice now answers it too. A job with no notice costs no more messages.

## A Ctrl-Z just after fg

We had taken this for Unix's own race. With no fault at all, a key typed 0 to 3 ms after `fg` was lost 9 times in 150, on a busy machine. There are two gaps, each a round trip long, and a broken link stretches them.
In the first the shell still has the terminal, and ignores the signal. In the second the job has it but is still stopped, and the SIGCONT that follows discards the signal.

Sending SIGCONT first would earn a reader SIGTTIN, and sending the key again could run a handler twice. So the client keeps the key while the shell is acting on a line, and until the shell says that it has continued the job. It drops the key if the shell asks for another line instead.
The same loop then lost 0 of 150.

A real shell says nothing of the kind, so its agent says it. If a process that has seen a child stop gives the terminal to another group, the client keeps the key until that process sends SIGCONT or waits for a child.
The first gap is closed for any shell that leads its job. Since these are guesses about a program, a second Ctrl-Z is never kept. `EarlyCtrlZUnderBash` types the key 151 times within 3 ms of `fg`, or while the cluster is paused.
A key typed before a *new* command of bash's has begun can still be ignored by that child, as on Linux.

## Terminals that programs make

`expect` sent Ctrl-C to its child and waited for ever, and a `tmux` pane could not be interrupted. The kernel sends a terminal's signals to a real process group, and all of a job's programs on a node must stay in one, for the fence.

| Option | Trouble | |
|---|---|---|
| Fail `TIOCSCTTY` with a message | `script` and `unbuffer`, which need no signals, stop working | Reasoned only |
| Watch the writes to the master for the keys | It repeats the line discipline, and traps every write | Reasoned only |
| **Let a process of ours take the terminal, and pass on what it gets** | One more process for each terminal. A background read is not stopped | Built |

## Locks

`/proc` lists no lock of a FUSE file system that keeps its own, as the rig's does. A move there gave the program a new, unlocked descriptor. Eight workers that counted to 40 under `flock`, while being moved, reached 16 to 31 in six runs, with nothing said; they now reach 40 in all six. The agent now notes each lock that succeeds and does not show. Our first version took one listed lock to mean that its file system lists them all, but the rig's lists record locks and not `flock`s.
It also missed the locks that the agent takes itself, on a file that a managed shell opened: once the shell had executed a program, a move dropped such a lock. [A campaign found that](promise-check.md).
We considered marking the open file itself, with `F_SETSIG`, which would be exact. But reading the mark means borrowing the descriptor, and closing that copy can wait for the file server.

When a lock's home dies, its holders elsewhere usually make no call on it, so the `EIO` that they were owed told nobody. The loss is now a notice in itself. Having the deputy take the lock again was rejected:
somebody else may have had it in between, and an NFS server keeps the dead machine's lock for longer than our verdict takes.

`flock -n` just after `wait` failed in 3 runs of 24 on a busy machine. The agent noticed a proxy's last close only after it had reported the exit, and nobody waited for the home to hear, or for its close. We made each of the three be awaited, for locked files only, and it still failed in 3 runs of 16 at a load of 140. By reading, the order to close can queue behind other calls in the agent.
The first two waits stay. In place of the third, a refusal on a file that this agent has held for others is believed only after 2 s. That is a delay and no proof, and it slows a true refusal.

## Real software under moves

Each ran under bash on three nodes, while up to three of its processes were moved every 50 ms or so, and its output was compared with plain Linux's. One run each.

| | Moves | Refused | Output |
|---|---|---|---|
| Blender, with Cycles | 59 | | The same |
| ffmpeg into ffmpeg | 107 | | The same |
| python3: a pool, threads, asyncio | 28 | 48 | The same |
| perl | 37 | | The same |
| `make -j3` with g++ | 97 | | The same |
| node: children and a worker | 18 | 16 | The same |
| tar, `xz -T3`, `xargs -P` | 82 | | The same |
| git: commit, gc, clone, fsck | 60 | | The same |
| `timeout`, `tail --pid`, `sort`, `flock`, `setsid` | 223 | 12 | The same |
| GNU parallel | 131 | 33 | The same, but for the complaint of `ps` above |
| java | 2 | 34 | `ProcessHandle.isAlive` says no, since it looks in `/proc`. **Not mended** |

By reading, we also found that a move forgot a registration for `membarrier`, after which that call fails. Every moved program is now registered.
