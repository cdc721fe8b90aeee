# What we kept from OpenSSI's layering, and what we changed

**The problem.** The vproc design (Locus TNC, then NonStop Clusters and OpenSSI) is the starting point. It ran on
up to about a thousand nodes, but its change logs are a list of races, and it gives wrong answers when a message
fails: an RPC error becomes "no such process", and a move whose outcome is unknown panics.

## Kept

| Theirs | Ours | Where |
|---|---|---|
| vproc and its VPOPs: what a system call invokes | `Vproc`: fork, exec, exit, wait, kill, setpgid, setsid, migrate | `src/vproc/vproc.h` |
| pvproc: the one authoritative record, on the execution node | `Pvproc`, which travels whole | `src/vproc/process/pvproc.h` |
| PVPOPs: a step addressed to a process | `request::Any`, carried by the `Courier` | `src/vproc/routing/` |
| PVPSOPs: a step addressed to a node | the messages of each protocol | everywhere, by `Post` |
| pproc: the local process, ignorant of the cluster | `Pproc`, with two hosts | `src/shell`, `src/native` |
| The origin in the PID; surrogate origins rebuilt from survivors | the `Tracker` | `src/vproc/tracking/` |

## Changed, and why

| Theirs | The trouble | Ours |
|---|---|---|
| A stub vproc on every node that names a process, reference counted | Four attempts in three years at "freed while a message is in flight" | No stubs. A PID is a value with a birth count, so a late message finds nothing, or is recognised as late |
| Locks held across RPCs | Deadlocks; a busy parent never gets to move | No locks. One event loop, and each handler is one atomic step |
| The status stays on the child's node until reaped | A crash of that node loses a finished child's status | The status is pushed to the parent's table, and wait is local |
| The group's member list is on the leader's node | Moving a leader costs O(members); a signal carries every PID on every hop | The tracker knows only *nodes*, and a signal is one small message a node |
| A group signal succeeds if any one member got it | Not a promise anybody can use | It returns when every member has it |
| A remote fork takes its PID from the destination | `$!` costs a round trip | The forking node is the origin, and placement is a move before the first step |
| One init | Every orphan is two serial calls to one node; mass exit broke it at 1,024 nodes | Init is PID 1 on every node |
| A move is one RPC | An unknown outcome cannot be handled | The source alone decides, after the parent has recorded both ends |

## Two kinds of process

A real program costs about 200 KiB and a kernel PID, so 800,000 of them do not fit a machine, and a move takes
3 to 14 ms (measured with a prototype before this code was written). Shots are shell scripts, so the light kind is a
POSIX shell whose state is explicit. We did not try WebAssembly or an emulator, since nobody's scripts or renderers
would run unchanged. Debian 12's CRIU failed at start-up on a current kernel in that prototype's trials.
