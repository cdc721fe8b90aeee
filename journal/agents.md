# Users' work: separate processes, or threads in the daemon?

**The problem.** One root process held the lease and also did users' work. A file server that stalled for 7 s killed six nodes of eight, because a `close` was made on the
daemon's own thread. Eight stalled lookups used up the eight file threads that all users shared. What a shell wrote to a socket arrived as from root, and `/proc/self` was the daemon.
When the machine had no thread to give, `[ -e frame.exr ]` said no. Each of these could be mended alone, but the list had no end.

**The choice.** Each job's work on a node runs in a process of its own, the agent, under the job's user. [docs/internals/agents.md](../docs/internals/agents.md) describes it. This entry is about the files, the spawner and the fence.

## Both sides, measured

"Threads" is commit cb58ec3: up to eight threads in the daemon, each taking the user's effective IDs. "Agents" is this design. `bench/file_calls.py` ran the two builds by turns, nine rounds.
The machine had 32 cores and a load average of 60 to 70 from other work, so the medians are mostly the scheduler's. The least of nine is nearer to the cost.

| Least / median | Threads | Agents |
|---|---|---|
| `[ -e f ]`, µs | 16 / 19 | 43 / 76 |
| `read` of a line, µs | 12 / 14 | 31 / 76 |
| `echo` to a local file, µs | 12 / 15 | 29 / 34 |
| Open and close, µs | 18 / 21 | 70 / 189 |
| First answer on an idle node, ms | 0.4 / 11.6 | 7.7 / 26.8 |
| First answer for the next job, ms | 0.2 / 11.6 | 3.6 / 15.3 |
| The same exchange with no file call, ms | 0.1 / 7.6 | 0.1 / 7.4 |
| The daemon's private memory and page tables, KiB | 1,372 | 1,360 |
| The spawner's; each agent's, KiB | none | 403; 437 |
| PIDs on an idle node; with one job using files | 1; 2 | 1; 4 |

So a file call costs two to four times as much, and a job's first one some milliseconds. Every job pays the latter once, on the node that starts it, since a shell checks `$PWD`.
The main job's workers touch no file, so their fork, signal and exit are as they were, but for one byte of niceness in each message that places shells.

Then one job looked up 400 files on a FUSE mount whose server was stopped (two runs each):

| | Threads | Agents |
|---|---|---|
| The same job asks about a local file | No answer in 10 s | 39 and 56 ms |
| Another user's whole job, which asks about a local file | No answer in 10 s | 29 and 35 ms |
| Ctrl-C | Not over in 10 s. (In the other run the client left after 0.6 s; its status was not recorded, and that is unexplained) | 0.52 and 0.57 s |

Threads could be made to pass that table too, with a pool for each job (reasoned). They cannot give the rest. A thread stuck in a call cannot be killed, and keeps a dead daemon's ports and lock.
Threads share one descriptor table, so every `fork` closes every user's files again, and waits for each. They share `/proc/self`, resource limits, the OOM score and the secret. And the real user
must stay root's, or users could signal the daemon. That is why the slower side won.

## Smaller decisions

- **An agent is forked by the spawner, not executed.** The spawner is a fresh execution of `vpd`, so it holds no secret. A fork spares each agent the loading of a dozen libraries, and
  works where the user cannot read the binary. The price is that an agent has the spawner's address layout, which is one reason why its user may not trace it.
- **The kernel holds the last line of the fence.** A prototype had the spawner kill programs when the daemon died, and lost them when both died while an agent's exit hung on a dirty file. Only a PID namespace
  mended that, and it needs root and changes `/proc`. A socket with `O_ASYNC`, `F_SETOWN` on the agent's group and `F_SETSIG` set to SIGKILL does the same with no privilege: closing either end kills the group, inside the closing
  call. It also lets the daemon dismiss an agent while the spawner is stopped, and the kernel's reference to the group cannot be fooled by a reused PID.
- **The spawner is a subreaper, not every program's parent.** The agent stays its programs' ancestor, which Yama's ptrace rule asks for, and the group does the rest.
- **A stopped spawner wakes itself,** by a timer whose signal is SIGCONT. The prototype found that trick as an attack on the fence.
- **A wrong guess: killing an agent the first time that it is continued during a lapse.** Whoever resumes a paused machine's processes continues them all, and a stall must kill nobody. Found by reading, before it ran.
  Now the agent is stopped again at once, and killed only if it goes on waking. A cgroup freezer would close that gap, and is not used yet.
- **A wrong guess: that 64 MiB of unread messages prove an agent deaf.** A thousand shells that each write 64 KiB in one turn reach that before the agent has had a chance. It is now dismissed only if it also reads nothing for 5 s.
- **Closes became asynchronous, and that broke two orders** (reasoned, and then tested for the first). A lock was still held by a closed file when the next call came, so later calls now wait up to 250 ms for earlier closes.
  And a process could end before its close had flushed its writes, so a write to a file that may be remote is flushed before it returns. That costs a round trip to the file server for each line that a shell logs; it was not measured on real NFS.
- **Threads grow only while calls wait.** A thread for each outstanding call would give 2,000 shells that test a file 256 threads on every node, and a thousand nodes on one machine have 32,768 PIDs between them.
- **A killed process waits half a second for its call.** Ending at once would let a parent see the child dead and its last write land afterwards, on a healthy disk too.
- **A shortage ends the shell.** Any status of `[` is "no" to an `if`, and a pattern has no status at all. One check, where every answer enters the shell, covers them all.
- **A confined root is refused, and not given a job with fewer capabilities.** Root may also signal any job, drain nodes and take tickets, so masking the job's capabilities would have closed one door of several.
- **A program's niceness is its caller's plus ten.** A floor of ten made `nice -n 5 vp run` the same as none. Raising the daemon instead would lend users' managed shells a priority that they do not have.
- **The limit on a file's size goes with each write,** and is not the agent's own. A script can change it with `ulimit`, and the file may be held on another node.
- **A full node tells those that place children on it.** Placement is one message, and asking first would add a round trip to every launch. So the limit can be passed by the children that were already on their way.
- **`PR_SET_DUMPABLE` is refused, with a notice.** The agent must read its programs' memory. To pretend would leave a secret open in silence. `ssh-agent` still took a key, and `gpg` signed.
- **Limits travel only where they differ from the daemon's.** All sixteen would add about a hundred bytes to every message that places a shell (reasoned).

## Under faults

The fault campaigns gained a hostile second user (`tests/faults/neighbour.py`). One campaign of 10 nodes, 20 faults and 79 s ran beside eight of its attacks, at least one of each of
the seven kinds, and broke no promise in 137 jobs. Its memory attacks take about a GiB. They do not bring the machine itself to the OOM killer.

That was tried on a virtual machine, with a cluster of three nodes in a cgroup of 3 GiB. A bystander's shells had made one daemon 680 MiB large. Another user then ran, three times each, a program that grows without end
and forty programs of 100 MiB. The kernel killed the large one each time, and 18 of each forty, although each of those was a seventh of the daemon's size. No node was lost, the bystander's job ended well, and the longest stall was 229 ms.
The run also showed a gap: that machine's root lacked `CAP_SYS_RESOURCE`, and only a write with that capability makes a score a floor. So a program could set its own back to the daemon's. Nothing without the capability
can forbid that. The packaged service is not affected, since its daemon is exempt altogether.

On 50 nodes without root, 3,000 shells of one job each tested, read and appended to a file. Just afterwards there were 50 spawners and 439 agents' threads, and 4.5 s later only the 50 daemons.
So a burst costs about ten PIDs a node for a second or two, and three such jobs at once on 1,000 nodes of one machine would come near its 32,768 (reasoned).
