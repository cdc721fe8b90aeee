# Moving a renderer that holds a licence connection

Most commercial renderers keep a TCP connection to a licence server, and a program with a socket could not move. So a drain had to wait hours for such frames, or kill them.

**No real licence server or renderer was tried.** Every result here is against a mock, whose seat lasts as long as its connection. FlexNet and LM-X document that their clients connect again after a failed heartbeat, and the mock's client does so.

## Two prototypes

Both were built on 2262ee74, as [one patch](paths/licence-relay.patch).

| Across a move | Relay: the socket stays, as a stream | Cut: the copy gets a reset socket |
|---|---|---|
| Blocked `recv` | Survives, as does `read` | `ECONNRESET` |
| Blocked `poll`, `epoll` | Survive | Then `ECONNRESET` |
| Unread bytes | Survive | Survive |
| `getsockname`, `getpeername` | Unchanged | Lost |
| `SO_RCVTIMEO` | **Hangs** | The kernel's own |
| `MSG_PEEK` | **Moves the process back**, as does `setsockopt` | Works |
| Draining the source | **Fails** | Succeeds |

The relay kept 59,812 exchanges in order through ten moves. But it cannot free the source, which is the whole purpose. So we cut.

Two more designs were not built:

- **A relay on a stable node** would trap `connect` and open the socket there, in about 900 lines. Emulated by connecting there first, it survived a drain with no new connection. But that node's death failed the job, so one machine could fail every shot. It is the way for a vendor whose clients do not connect again.
- **`TCP_REPAIR`** needs `CAP_NET_ADMIN`, and an address that moves with the process.

## The rules

1. Only connections to servers in `reconnects` are cut. A client might exit, or watermark its frame, so the operator must try each renderer first. The name is looked up at the move, and only if the port matches, so a server may change its address.
2. Only a move from a draining node, or by force, cuts. The balancer never does. A connection that is cut already keeps nobody in place, since its client may not notice until its next heartbeat.
3. A connection that another process shares is refused. So is one that is being made, has unsent bytes, or has sent any within a second. A drain asks again.
4. The original is untouched until the move has committed. The need keeps its `-r` count, so no other frame takes the seat. A workstation still could.
5. The job gets a notice, so that a watermark can be traced to its cause.

## The seat must be back first

The prototype reset the copy's socket at once, and left the original to be closed by its process's death. Its client slept between heartbeats, so that never mattered.
But the copy runs before the source hears that it has landed, and a dying process frees its memory before it closes its sockets. A client that waits on its socket would ask for a seat while it still held one, and a farm mostly uses all its seats.

So the source's agent shuts the connection down before it kills the original, and the copy's socket is silent for a second before it is reset. That is a delay and no proof: a source that is slower than that, or a server that is slow to free a seat, leaves the client to ask again.

With both measures taken out, the mock denied a frame of 300 MiB its seat at the first drain, which is what `drain-moves-a-frame-that-holds-the-last-licence` shows. Neither was tried alone.

## Time

Three drains each, between machines that were namespaces on three cores of a loaded host, with a build at -O1:

| The frame's memory | `vp drain` returns | The frame has its seat again |
|---|---|---|
| 1 MiB | 1.2 to 1.3 s | At most 0.1 s later |
| 1,000 MiB | 3.6 to 4.4 s | At most 0.8 s later |

In one more run, eight frames held all eight seats. Four times a node was drained, and it or the destination was killed 0.05 to 0.7 s later. With `--retry`, all eight gave 0, and the server denied no seat.
