# Real programs in the job's agent

**The problem.** The daemon traced every real program itself, on the thread that holds the lease. One program that printed from a page of a stalled mount, prefaulted 256 GiB, or was moved with
12,000 open files cost everybody the node, and a slip in taking over a descriptor gave a user root's files. [Agents](agents.md) has the case for a separate process. This page is about how the native host was cut,
for the host relied on being *synchronous* with the core, and the daemon may now never wait.

## Where to cut

| Option | Trouble | |
|---|---|---|
| Below the calls: the daemon keeps the logic, and the agent makes each ptrace call and memory access for it | Every register read becomes a round trip, and each handler an asynchronous chain | Reasoned only |
| Every `Vproc` call is a blocking question | Simple, but a Ctrl-C costs a round trip for each program in turn, and a start costs 62 for the dispositions | Reasoned only |
| Move the signal queue into the agent | Its limit, the discards of stop against continue, and its place in a move would all exist twice | Reasoned only |
| **At `Vproc`, `Io` and `Stream`: the daemon pushes a state, and the agent asks only where the core must decide** | Each promise that rested on being synchronous needs a rule of its own | Built |

The handlers in `calls/` kept their shape. A Ctrl-C now costs two hops whatever the number of programs: states go one way, and exits come back.

## What had to be made explicit

- **A fork and a group's signal.** The agent's view of the pending signals may be stale, so it does not say "these are deferred" but "I know of these". Any other interrupts the fork.
- **A signal and its effects.** The old host interrupted a process inside the core's hook. A message from that hook keeps the order, but is not enough alone: the interrupted thread reports its stop, and the agent would resume
  it before the signal's state had come. So a hold lasts until the next state. In `vsh`, whose shells close pipes directly, the hold is handled before the hook returns.
- **Signals stay in the core.** The state lends the first one, and the agent reports that it took it. A count in each state tells whether the loan crossed a taking.
- **Stop against continue.** "Is a SIGCONT queued behind this stop?" was a look at the queue followed by a raise. It is now one step in the daemon.
- **Calls on streams** advance only when the agent polls them, as before. The daemon could retry a waiting read by itself and save a round trip, but a stopped or frozen process would then have read.
- **Kernel pipes** were served by synchronous calls. A program that faults inside `write` holds the pipe's lock, so even a non-blocking read can wait. They are now files of the agent's, and reading ahead or emptying one defers later requests.

## One program's stalled page

After the cut a stalled page held up only its own job, but all of that job's programs on the node, since ptrace requests must come from one thread.

| Option | Trouble | |
|---|---|---|
| Make every access to memory a `co_await` | Touches every handler, and the code that no coroutine calls | Reasoned only |
| Serve the others in a nested event loop | Stalls unwind in reverse order, so a killed program would wait for a later stall | Reasoned only |
| A second thread that takes over signals | It cannot resume a tracee, so no handler runs | Reasoned only |
| **A stack for each piece of a process's work, set aside if another thread's access takes over 1 ms** | A change of thread for accesses that may be slow | Built |

A single-threaded process whose pages are present (by `pagemap`) is still read directly. One with several threads never is, because another of them may hold the address space's lock. Without this, the two tests of a stalled page
in `tests/native/test_agent.py` fail.

A zygote was planned for later, but came now: only the spawner can make a time namespace, and a fork of the agent would close every file of the job again.

## A stalled program's locks

Two waits were left on the tracing thread, both for a kernel lock that a stalled program holds, and that no signal interrupts.

**A pipe's lock** is held through a page fault in `write`. Reading, writing, opening and closing that pipe all wait for it, with or without `O_NONBLOCK`.

| Option | Trouble | |
|---|---|---|
| Use the threads that serve other files | Calls on a pipe's two ends, and the start of a program, rely on being served in order | Reasoned only |
| Ask first whether the pipe is stuck | The fault may begin just after the answer | Reasoned only |
| Wait for a thread for a fixed time | On a busy machine a healthy call would be late, and lose its order | Reasoned only |
| **Wait for a thread until the kernel has kept it in state D for half a second, and then queue that pipe's calls behind it** | Two changes of thread for each call | Built |

On a virtual machine of four cores, the same build with and without the other thread ran by turns. These are medians of four runs, in ms, after a cold one each:

| | On the tracing thread | On another |
|---|---|---|
| 100,000 lines from `seq` to `while read` | 132 | 146 |
| 256 MiB from a program to one on another node | 3,940 | 4,390 |
| 20,000 lines from `echo` to `wc` | 46 | 54 |
| 300 times `$(/bin/echo a)` | 1,230 | 1,440 |

So it costs a tenth to a sixth wherever a shell or another node has one end of a program's pipe. Two programs on one node pay nothing.

**A process's own lock** is held while `exec` closes descriptors, and `kcmp` takes it. A move used that to ask whether siblings share a file's offset. Since `execve` is trapped, the agent knows exactly who may be inside one,
and takes any file that such a sibling has open for shared. That the lock is held is reasoned from what we know of older kernels: on the 7.3 that we had, `kcmp` and twenty files of `/proc` all answered while the close was stalled, so there the test passes without the mend too.

## What it costs

`bench/native/compare.py`'s measures, on 20 nodes of one 32-core machine that others kept at a load of 50 to 70. "Before" is cc0d648, and "after" is the cut with strands. The two ran by turns, three times. Each figure is a median of three rounds,
or of 100 moves. At this load only large differences mean anything.

| | Before | After |
|---|---|---|
| `getpid`, µs | 25, 24, 21 | 20, 22, 19 |
| A trapped `read` of a real descriptor, µs | 28, 32, 28 | 25, 25, 26 |
| A `write` to the client, µs | 67, 94, 78 | **119, 84, 114** |
| `usleep(100)`, µs | 228, 226, 237 | 231, 226, 248 |
| `fork`, `exec` and `wait`, ms | 18, 28, 25 | 7.3, 8.3, 5.9 |
| Frozen for a move, ms | 9.4, 9.4, 8.0 | 10.2, 9.2, 8.9 |
| Launch of 1,000 `sleep`s, ms | 328, 244, 273 | 254, 220, 238 |
| Their Ctrl-C, ms | 52, 54, 49 | 50, 43, 39 |
| 16 MiB through a pipe between two nodes, s (single runs, 4 nodes) | 1.6, 1.2, 0.9 | **3.9, 1.2, 1.9** |
| 16 MiB to the client, s (the same) | 0.77, 0.48, 0.44 | 0.95, 0.55, 0.43 |

Launch and stop did not suffer. We expected a fork to be slower, since it now waits for the daemon, and it was three times as fast. The likely reason is that the daemon is a batch thread and the agent is not, which matters on a busy machine;
that was not tested, and an idle machine may show the opposite. Calls on a stream of another node pay two more hops at each end, and a read that had to wait pays four. Bulk data should leave this path altogether.

Comparing descriptors at a move was quadratic. `kcmp` gives an order, so it is now a binary search within each inode.

## What went wrong

- Charging a call's memory to its job crashed the daemon when a process arrived with a call set aside: a copy has no account until it lands. The tests of moves found it. A lying agent could have done the same, so a process
  in transit may now make no call.
- A program that took a fatal signal from the kernel, and then waited for a file server in its exit, was unknown to be dying until the grace ran out. One that we killed ourselves counted as gone in two seconds. Which of the two
  happened was a race, and a new test met both. The agent now reports a fatal signal at its delivery.
- An agent could ask thousands of questions in one read, each of which searches every stream on the node. An honest one awaits each answer, so a few in one turn are grounds for dismissal. This was found by reading.

## The right to signal

At first a signal carried one user, to save a byte in every signal of the main job. That gave wrong answers to a process whose real and effective users differ, to SIGCONT within a session, and for zombies.
Now a sender that has changed its IDs or capabilities adds its effective user, its session and whether it has `CAP_KILL`, and an exit report adds the IDs of a process that changed them. Each costs everybody else one byte.
The test runs one program under Linux and under vproc, and expects the same 54 answers: the rule is not written down twice.
