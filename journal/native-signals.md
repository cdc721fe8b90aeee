# Signals to real programs, and freezing them

## Who applies the mask and the dispositions

**The problem.** The core queues a process's signals and takes default actions, so it wants to know the dispositions and the mask. But a real mask is per
thread, and changes in `sigsuspend`, in `ppoll` and around every handler.

| Option | Trouble | |
|---|---|---|
| Trap `sigaction` and `sigprocmask`, and mirror them in the core | bash makes these calls around every command, at 10 to 20 µs each when trapped. The mirror is still wrong inside `sigsuspend` and for threads | Reasoned only |
| **Tell the core that everything is caught, and let the real kernel decide** | A fatal signal costs one more stop | Built |

At first only SIGINT and SIGCHLD had their `sigaction` trapped, for Ctrl-C's rule on background commands and for zombies. But the kernel holds just one of each blocked signal, and the
core the rest, so ignoring it discarded one. Now every `sigaction` that sets an action is trapped; a filter cannot see which action. A default stop is caught at its delivery
and handed to the core, which knows whether the group is orphaned.

The kernel merges and reorders signals. A prototype had shown that of 3,000 sent at once 2,110 were handled, and that all were, in order, if each waited for
the last one's `rt_sigreturn`. So the gate does that. The sender's PID rides in the queued `siginfo` itself, so a pending signal moves with no other state.

Three things were wrong with the first gate:

- make, interrupted, said "wait: No child processes". Its `wait` had reaped a child that the same Ctrl-C had killed, before its handler ran. A wait now
  gives way to a signal that is on its way.
- A handler that resets its signal and kills its own process ran on and exited with 1, since the gate was shut by that very handler. A process's signal to
  itself now goes through at once.
- A handler that leaves by `longjmp` is given up on after a second, but every later handler restarted that second, so a ticking timer would have shut the
  gate for good.

The last two were found by reading, and have cases in `tests/native/programs/family.c`.

**The extra stop shows in a mass Ctrl-C.** 10,000 real `sleep`s over 200 local nodes, beside bash in the same run; medians of three, on a shared 32-core machine
at a load of 200 to 450, where being niced counts against us:

| | bash | Hosted | Ratio | In an earlier run |
|---|---|---|---|---|
| Launch | 1.57 s | 3.01 s | 1.92 | 0.97 |
| Stop | 0.29 s | 0.68 s | 2.34 | 2.47 |

The aim is 2, so the stop missed it; 1,000 over 20 nodes, at a load of 55, gave 1.59 and 0.86. Each sleeper must be scheduled twice, to report its signal and then to
die. Killing it outright when /proc shows a fatal default would save one, but the program could block the signal between the look and the kill.

It cannot if each of its threads is stopped, or is in a call whose return stops for us. Waits and reads of streams already were, and now sleeps are. Such a program is killed
outright, and is reported as killed by the signal. Any other, and any signal that dumps core, takes the old way. With that condition taken out, `family.c` fails.

The profile of the launch had a surprise: a quarter of the daemons' time was in loading the seccomp filter, with interrupts off. The kernel runs a new filter once for every
call that exists, to cache the answers, and ours was a list. It is now a tree. What is left is mostly the `fork` of the daemon. Sharing its memory instead was not built: the child's peak
memory would then begin at the daemon's.

**Neither change shows on an idle machine.** On a 32-core virtual machine, a99edf6 and 0c639b5 in turn; three runs each, of three rounds beside bash:

| | Before, s | Over bash | After, s | Over bash |
|---|---|---|---|---|
| Launch | 1.51, 1.58, 2.18 | 1.70, 1.76, 2.06 | 1.60, 1.54, 1.53 | 1.86, 1.64, 1.71 |
| Stop | 0.33, 0.33, 0.51 | 1.19, 1.20, 1.38 | 0.33, 0.31, 0.31 | 1.22, 1.10, 1.24 |

The stop meets its aim, but there it already did before, so the second stop was not what had made it 2.3; we have not found what did. A listener for each program, which came in between, may have
eaten what the filter saved. The price is one more stop for each sleep: `usleep(100)` went from 235 µs (230-238) to 281 (275-295). The outright kill stays because it is also the only way in which SIGTERM
can end a program that is waiting for a stopped client.

## An end of file that overtook its signal

The core queues a group's signal for all its members on a node at once, but they are then run one by one. If a writer was killed first, a reader of the same *kernel* pipe saw the end of the file and
exited with 0, with no trapped call to stop it. We found it by asking what it would take to leave more pipes to the kernel. With one writer and 20 readers, 330 of 600 readers did so; with one reader, 3 of 30; on Linux, none.

Now each thread that could run the program's code is interrupted as the signal is queued, before anyone is run: none of 6,630. An ignored signal interrupts nobody.
At first nor did a blocked one, since that would start the timeout of an `epoll_wait` again; now [only a thread in such a call is spared](faults-found.md#pipes-in-the-kernel).

## A signalfd

The kernel lets us queue a signal only as `SI_QUEUE`, and we put the true code back when a handler or `sigwait` gets it. A signalfd showed the disguise, so
`script` never saw `CLD_EXITED`, and hung.

| Option | Trouble | |
|---|---|---|
| Have the program queue the signal to itself, which may give any code | A stop and an injected call for every blocked signal, since the signalfd may be made later | Reasoned only |
| Trap the reads of every program | The toll falls on all those that now pay none | Reasoned only |
| **Mend what is read; a program whose reads are not trapped adds a filter for them at its first `signalfd`** | A filter cannot be taken off again | Built |

## Why a real shell ignores SIGINT

**The problem.** Ctrl-C sends SIGTERM to what ignores SIGINT only for `&`, and leaves its grace to what said `trap '' INT`. We knew the first only at an `exec`, so
`( ... ) &` always waited out the grace. We traced bash 5.2.15 and dash 0.5.12 with `strace -ff`. These are a subshell's actions for SIGINT; a star means that SIGCHLD was blocked.

| Script | bash | dash |
|---|---|---|
| `(sleep 1; :) &` | default, ignore, handler\*, ignore\*, ignore\* | ignore |
| `(trap '' INT; sleep 1; :) &` | default, ignore, **ignore**, handler\*, ignore\*, ignore\* | ignore |
| `(trap '' INT QUIT; sleep 1; :)` | default, **handler**, ignore, handler\*, ignore\*, ignore\* | ignore, **not asking for the old action** |

**bash can be told apart.** If a new subshell's first action other than the default is to ignore, that is `&`. The starred calls are its wait for a child. Any other call may be a `trap`, and gives the
grace back. So does the one that bash makes for a trap on `EXIT` or for `read -t`: that errs toward waiting. We know of one script that errs the other way, which says `trap '' INT` inside a trap on SIGCHLD.

**dash cannot.** It remembers that the signal is ignored, and makes no call for the `trap`. With addresses, PIDs and the folder's name masked, the *whole* traces of these pairs are the same, call for call:

| Is owed SIGTERM | Is owed its grace | What both get |
|---|---|---|
| `(sleep 0.1; :) & wait` | `(trap '' INT; sleep 0.1; :) & wait` | The grace |
| `sleep 0.1 & wait` | `(trap '' INT; sleep 0.1) & wait` | SIGTERM |

So no rule over system calls is right for both of a pair. They differ only in the script's text, which `eval` and `.` can hide, and in a table that a stripped binary does not name. For a subshell we
take the error that costs two seconds. For the second pair we take the other, or no `command &` of dash's would stop at once. In `vsh`, which is what `#!/bin/sh` gets under `vp run`, nothing is guessed.

Both shells have [since been told apart](bugs/limits-5.md), by other means than their calls.

The third row of the first table showed a mistake in the old rule: dash's `(trap '' INT QUIT; exec program)`, in the foreground, was taken for `&`.

## The fence

**The problem.** Programs must freeze when the lease lapses, even if the daemon is stopped and can do nothing.

The prototype sent one SIGSTOP to a process group. That is not enough: under ptrace the signal stops only the thread that takes it, until the tracer
passes it on, and the tracer is the one that is stopped. So a sentinel process, asleep on a timer that the daemon pushes back, sends it to every thread.

To check that, the sentinel was changed to signal each process once. The test, with three threads a process, **still passed**, probably because the timer
rings twice a second and caught one more thread each time. With forty threads it failed, and that is the test now.

| Option | Trouble | |
|---|---|---|
| The daemon kills itself by a timer | A stall of the whole cluster would kill every program | Rejected: a stall must kill nobody |
| The cgroup freezer | Needs a delegated cgroup, and someone awake to write to it | Reasoned only |
| **A sentinel, from the first program on** | One more process on a node that has run programs | Built |

Programs run at niceness 10, in the daemon's session, since niceness counts only within a session where autogroups are on. 400 spinning programs on four
nodes for 20 s, on 32 cores that were already overloaded, got no node declared dead.
