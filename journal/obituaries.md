# A daemon that dies on a living machine, and the length of the lease

**The problem.** A crashed daemon was treated as a silent machine, so the prompt took 4 s. Silence must be waited out, since a stall must never change a status. But a death on a living machine is certain,
provided that the daemon's real programs are gone too.

## Who says so

All but the last were only reasoned.

1. *The coordinators, when a TCP connection closes.* A reset can come from a firewall, is not signed, and says nothing of the programs.
2. *The other nodes of the machine.* Most real machines have one.
3. *The spawner.* A node with no real program has none, and a spawner for each of 1,000 nodes on one machine would cost a thousand processes.
4. **One watcher for each machine,** which the first daemon starts. It holds a signed obituary for each daemon, and so needs no secret and knows nothing of membership.

The watcher does not look for programs. The daemon and its spawners hold one pipe, and the kernel says when the last of them has closed it. A spawner that is killed also closes it, a moment before or after the kernel kills
its programs, and that moment has no bound. So each spawner has a byte in the pipe, which it takes out when it has reaped everything. With a byte left, the watcher says nothing, and the lease decides.
That daemon then never gets an obituary, which costs only time.

`vp cluster kill` promises to tell no other node, and most fault tests rely on it. It therefore has the watcher keep quiet. The fault campaigns crash as many nodes in silence as before, and kill daemons on top of that.

Under systemd, the rest of a service is killed as soon as its main process ends. The unit now waits 0.3 s first. That was not tried under systemd.

## Measured

On one host at a load of 50 to 60, with a Ctrl-C just after the fault.

| | Verdict | Prompt |
|---|---|---|
| A daemon is killed: 200 nodes, 20,000 workers, 12 trials | | 66 ms, and 90 at worst |
| The same on 10 machines of 5 nodes, for a worker, a gateway and a coordinator, twice each | 8 to 15 ms | 51 to 104 ms |
| A machine of those is unplugged (2 trials, one with a coordinator) | 3.6 and 3.8 s | 13 and 16 ms later |
| One with a coordinator and etcd's leader (4 trials) | 3.9, 3.9, 4.3 and 4.5 s | 26 to 66 ms later |
| The same, once the store's client had stopped waiting for dead machines (3 trials) | 3.6, 3.9 and 4.0 s | 62 to 157 ms later |

We kept no logs of the two late verdicts. By reading, calls that fail during etcd's election move the client on from member to member, and can leave it at the dead one, for which the next call waits 600 ms.
A newly seated coordinator can start there too. The client now moves on after 50 ms if TCP has not connected. A slow etcd still connects at once, so it is asked no more often than before.

## The lease as a setting

Nodes that disagree about the lease are not safe: a coordinator that restarts with a short one would vote while its predecessor's long grants still ran. Refusing a daemon whose setting differs would make the lease
impossible to change, since the charter outlives every daemon. So the charter holds the longest that any member asks for, and all follow it. Lengthening is safe at once. Shortening begins a new term, and uses the existing wait for former mandates.
Our first version kept the longer wait until the next view, however late that came, and a test of a rolling change caught it.

The default is unchanged. [Runs under load](farm-figures.md#the-length-of-the-lease) say why.
