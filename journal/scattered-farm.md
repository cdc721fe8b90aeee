# The main job with each node a machine of its own

**The questions for separate hosts.** On one machine a packet costs a few microseconds and never waits for a network, so it cannot say how long a Ctrl-C takes on a farm.

1. On 10 hosts: does it help to delay TCP's acknowledgements, and where does a launch of real programs wait?
2. On 40 hosts: are Ctrl-C and the launch twice as fast as at 2262ee74, and how far are they from the bare network?

## On 10 hosts

280 nodes at -O1, shots of 5,600 workers, and no other load. One run of 21 trials each.

**Delayed acknowledgements gained nothing that we could see.** An idle TCP connection acknowledges each segment at once, so we hoped to halve the packets with `TCP_QUICKACK` off ([the patch](paths/delayed-tcp-acks.patch)).

| | Segments sent by the first host | Ctrl-C, median | Worst | Launch |
|---|--:|--:|--:|--:|
| As it is | 343,000 | 50 ms | 103 ms | 104 ms |
| Delayed | 325,000 | 47 ms | 132 ms | 115 ms |
