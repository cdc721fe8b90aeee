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

**Found by** an independent review of version 0.2.0 (f0d7619).

`sendmsg` and `recvmsg` are now trapped in every program. Naming a lock's holder or a peer that is not on this node costs a listing of the job.

So are `sendmmsg` and `recvmmsg`, which now translate credentials too: `credentials-of-a-batch-of-messages-carry-the-jobs-pids`. `smaps` and five more files are copied, and a listing of `fd` is made again if its process has left: `open-files-in-proc-outlast-their-processs-move`.

**Refused aloud.** Files that can be written, and those in `fd` and `fdinfo`, are still links, so that the kernel checks the caller's rights. They would be lost when their process moved.
So a move is now refused while a program on its node has one of them open: `writable-file-in-proc-outlasts-its-processs-move`. The search is made only in a job that has looked at another process there.
Where one machine has several nodes, an opener on another of them is not seen, and gets `ESRCH`.

**Open.** A process cannot be moved while another has one of its writable files in `/proc` open.
The case `process-moves-while-its-writable-file-in-proc-is-open` asks for the right result, and is expected to fail.
