# Sockets, keys and the event loop

All figures here are from a 32-core machine that other builds and tests were loading (load average 8 to 13).

## TLS with pre-shared keys, and no certificates

**The problem.** A shot touches hundreds of nodes that may not have talked lately, so the cost of a cold connection is on the
path of a launch. And a client must prove which user it is to a node on another machine.

| Handshake: TLS 1.3, X25519, OpenSSL 3.0, both ends in one thread, no sockets | CPU, mean of 1,000, in two runs |
|---|---|
| Mutual certificates (one self-signed P-256) | 4.9 and 6.6 ms |
| Pre-shared key | 0.36 and 0.69 ms |

A finished connection holds 14 KiB at each end. Session resumption would bring certificates down to the second figure, but only
for pairs that have met, and it needs a cache of up to 1,000 sessions on each node.

Certificates for each node would let one be revoked. But heartbeats need a shared key anyway, and any node may start a process as
any user, so a stolen node key is as bad as the shared one. We chose one secret, and derive each key from it by name.

That also gave tickets. A ticket's key is derived from a hash of its claims (user, groups, expiry), and is used as the pre-shared key.
Any node can derive it again, so there is no table of tickets; it never crosses the network; and the same handshake proves the node
to the client. A signed token sent inside TLS would have needed a server certificate as well.

*What failed:* every handshake, at first. We had set `SSL_VERIFY_PEER` on both ends, to rule out certificates; it works once only the client sets it.

### Handshakes under overload

The main job at full size passed at once on Unix sockets, and failed on `--transport tls` while the load average was about 240. No node
died, but a client gave up on its node, which had not answered a ping for 1.5 s. We did not profile it; reading the code gave two causes.
A node that starts a shot did all its handshakes, up to 1,000, before its next turn. And every peer that seemed silent was probed through
a relay, which opened yet more connections: the daemons held 291,000 descriptors afterwards.

Now handshakes share 5 ms of each round of the loop, and relays wait while the kernel says that TCP is getting through. The next run
passed, with 125,000 descriptors afterwards (9 trials; Ctrl-C 101 ms and launch 666 ms at the median). The load average was then 120 to 150,
so the two runs are not a fair comparison. Over TLS the median node kept 8.3 MiB of private memory after the job, and the largest 62 MiB.

## Our own epoll set inside Asio: a wrong guess, kept for another reason

We wrote `Poller` believing that Asio spends two or three system calls on each small message. Then we measured the CPU to take in
one 68-byte message from each of 1,000 Unix sockets (median of 301 rounds, two runs):

| Way | 1,000 ready | 1 ready |
|---|---|---|
| `async_read_some` on each | 1.25, 1.27 ms | 1.2 us |
| `async_wait`, then `read` | 1.46, 1.51 ms | 1.3, 1.4 us |
| `Poller` (which also parses the frame) | 1.23, 1.15 ms | 1.8 us |

So `async_read_some` is as fast. `Poller` stays because that call needs a buffer for every connection, where we share one, and because
one handler takes all that is ready, so the node takes one turn and writes once to each peer, not once for each message.

## Local clusters

| Problem | Tried or considered | Chosen |
|---|---|---|
| Two clusters want the same ports | A random range of ports: 1,000 wide, so few fit. Ports from the kernel: a restart must keep its address | A random loopback address for each cluster |
| A folder may be deeper than a socket path's 107 bytes | Sockets in the folder | Abstract sockets with peer credentials checked at both ends; etcd's sockets by relative path |
| Other users must not reach etcd | TLS on loopback, which needs certificates | Unix sockets in a private folder |
| `down` must never kill a stranger | PID files, which outlive their process | Each process holds a lock on one byte of a file, and the kernel names the holder |
| A partition without root | A proxy for each link; a control message, which a paused node would miss | A table that every daemon maps |

*What failed:* the first start reported "etcd1 has stopped" while it was running, and then left it running. The child took its lock on
a fresh descriptor, but `exec` closed the parent's descriptor for the same file, and closing any one drops all of a process's locks on it.

*Also:* we first started all nodes together, and whichever three joined first became the coordinators. With 1,000 nodes those were 19, 69
and 70, so `partition 10-109` cut off all three, and the other 900 nodes rightly froze until the heal. Now three nodes spread over the range
start first, so the same command meets the same coordinators in every run.

With 1,000 nodes, before the shell and the native host were linked in: up in 4.5 s, down in 0.24 s; idle on 0.61 cores in all (0.08 for each
of the three coordinators) plus 0.04 for etcd; 1.8 MiB of private memory for the median node and 2.6 MiB for the largest.

Faults on 1,000 nodes, one run at load average 70 to 80, with a job of 3,000 processes succeeding after each: up in 8.2 s; a node killed
together with an etcd member was down after 3.8 s; 100 nodes cut off were down after 4.2 s, and all back 0.8 s after the heal; restarting
every daemon and etcd member took 7.1 s.
