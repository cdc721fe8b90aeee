# programs-15: wrong answers about living processes

| What was wrong | Now | Test |
|---|---|---|
| `pkill -f` saw 4,096 bytes of a command on another machine | A line that a listing has cut is asked for again, up to 512 KiB | `pkill-finds-a-long-command-on-another-machine` |
| `environ` was empty or missing during a move | It, `maps`, `limits`, `io` and `auxv` are copied and not linked. If the real process has begun to end, the cluster is asked again | `proc-does-not-deny-a-moving-process` |
| A placed child's CPU clock gave `ESRCH` | Its agent reads it | `placed-childs-cpu-clock-can-be-read` |
| `F_GETLK` gave PID 0 for a holder on another node | The job's agents are asked who has that real PID. So for `SO_PEERCRED` | `lock-owner-on-another-node-is-named` |
| `SCM_CREDENTIALS` carried real PIDs | They are translated both ways | `credentials-on-a-socket-carry-the-jobs-pids` |
| All of a caller's threads were `R` | A thread's real state is used | `sleeping-thread-shows-as-sleeping` |
| `setpriority` on a group changed only the caller | It reaches every member, and gives `EPERM` if one is managed | `renice-of-a-group-reaches-every-member` |

`sendmsg` and `recvmsg` are now trapped in every program. Naming a lock's holder or a peer that is not on this node costs a listing of the job.

**Still open.** Other files of a process, such as `smaps` and those in `fd`, are still links, and may be empty or missing if it moves between the lookup and the read. `recvmmsg` and `sendmmsg` do not translate credentials. `credentials-of-a-batch-of-messages-carry-the-jobs-pids` shows that.

A user sees: `recvmmsg` gives a sender's real PID in its credentials, and a process's `smaps` and `fd` in `/proc` may be empty while it moves.
