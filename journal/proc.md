# A job's own /proc

**The problem.** `getpid` and `fork` gave cluster PIDs, and `/proc` was the machine's. `pkill -P $$` killed nothing and psutil could not find its own process. Worse, `[ -d /proc/$! ]` and Java's
`isAlive` said "ended" of a living child, with no message. [The result](../docs/internals/proc.md) is a FUSE file system for each job and node.

## Choices

All of these were reasoned, and only the chosen side was built.

| Question | Rejected | Chosen |
|---|---|---|
| How paths get a new meaning | A PID namespace: it ends at 2^22, and shows one node. Trapping paths: a filter cannot read them, so every program would pay on every open | A mount |
| Who serves it | The daemon, which must never be waited for by a user's path, and would read `/proc` as root. A process for each agent, which costs a PID whether or not anybody looks | A thread of the agent, started by the first request |
| Where the agent is | In the job's namespace, where any of its many reads of `/proc` could wait on itself | In the machine's. Its few paths for `vsh` start from a descriptor |
| A real process's files | Reading them for the caller, who may have fewer rights than the agent | Links into the real `/proc`. The kernel checks the caller, and writes need no code |
| Where the real one is | Under `/run`: it needs a folder on every machine, and is lost to whoever binds `/proc` into a sandbox | Below the FUSE mount |
| The library | libfuse must see the first request, but the real `/proc` has to be mounted, which takes a lookup, before any server exists. It also has no use for the dozen requests that we refuse | `linux/fuse.h` |
| Later mounts, where the machine's are private | Making them shared, which changes the machine for everybody. Refusing, which would leave most containers with no `/proc` | The spawner copies them |
| When a listing fails | In `readdir`: procps takes any error there for the end of the list | In `opendir`, so all portraits are fetched then |
| A managed process's start | A field in every fork, which the main job would pay for. Zero, which makes psutil disown a `vsh` that a real program started | The start of whoever asks |

Three traps were designed round before they were met.

- A thread whose FUSE request has been read cannot be killed, and keeps its process's descriptors open. If the device were among them, a killed agent would never end. So the server has its own descriptor table.
- `readlink /proc/PID/fd/0` must give `pipe:[7]`, and `open` must reach the pipe, but FUSE asks one question for both. The server reads the caller's system call from `/proc/TID/syscall`.
- The end of a mount namespace can wait for RCU or a file server. The spawner lets go first, so that it is the keeper that waits.

Two were found by tests. `top` cut PIDs short, since it sizes its column by `pid_max`; so the job has its own. And `setpriority` on a child that had just executed its program was lost even on one node:
the call was translated, and the child's settings were taken for its placement before the caller had run it. Now an agent makes the call itself, in one step, or asks again once the move is over.

## Costs

Measured on 40 nodes of one virtual machine with 32 cores, at a load of 70 to 90 from other work, so only large differences would show.

| 1,000 of `/bin/true`, placed at random; five runs each, in turn | With the mount | With `/dev/fuse` hidden |
|---|---|---|
| Elapsed, ms: median and range | 193 (153 to 290) | 175 (150 to 215) |
| CPU of the daemons and all below them, ms | 1,420 (970 to 1,580) | 1,490 (1,320 to 1,670) |

The ranges overlap. A mount is made once for each agent, and nothing is done for each program but an entry in a table.

| One run | |
|---|---|
| Opening `/proc/meminfo`; `/proc/self/maps` | 55 µs; 83 µs |
| Opening the `stat` of a managed parent; one's own | 0.2 ms; 0.7 ms |
| `ps -e` over 1,000 real and 1,000 managed processes | 1.1 s |

The kernel can cache FUSE links only all together, and `self` differs by caller, so even `/proc/meminfo` costs one round trip.
