# Silence causes a probe, never a resend

**The problem.** `Links` must recover lost packets, but real losses are rare: the transport is a reliable stream, and loses
only when a connection breaks or a link is cut. Silence is common: with 1,000 daemons on a few cores, a peer may not run for
a second. An earlier prototype with a plain 50 ms resend timer made 3,400 retransmissions a round for 52 real losses, and
resending is most likely exactly when the machine can least afford it.

**Options.** Only the last was built.

1. Resend on a timer that follows the measured round trip, as TCP does. Our acknowledgements are late on purpose, and a
   round trip is mostly scheduling delay, so the estimate would be noise.
2. Trust the stream, and resend only when it reports a break. No timers, but a black hole reports nothing for seconds, and
   the simulator's lossy network would not exercise the code that ships.
3. After silence, send a probe of about a dozen bytes. Its answer says what has arrived, and only a shortfall causes a resend.

With 3, a peer that stalls for 10 s with 1 MiB waiting is sent no piece twice (`ASlowPeerIsSentNothingTwice`). The price is
that a real loss which the transport does not report costs 500 ms.

We thought that rare enough to ignore. Then a test that prints 2,000 lines from moving processes, with 5% loss and 5 ms of delay,
took its file to 111 s: each line is a round trip, and a tenth of them lost a packet. So a link that has shown a loss is probed after
30 ms for the next 5 s. The same file, and one more test, then took 32 s (one run each, on a busy machine). A merely slow peer never
shows a loss, so it is still left in peace.

**Relaying came almost free.** A probe can name a relay, and the answer returns the way the probe came. So the first answer
picks a way that works in both directions, and one rule covers a broken link, a one-way link and a bad relay. The relay
keeps no state: it passes the packet on unchanged. We send the first probe directly and only the second through a relay,
because a paused node has hundreds of callers, each of which would otherwise open a connection to a relay at once.

**Acknowledgements wait 250 ms.** During a Ctrl-C the node that fans out a signal would otherwise get one more packet from
each peer, and each of those peers one more wake-up. A Ctrl-C is over long before, and most acknowledgements ride on replies.
A large batch would crawl at one window for each 250 ms, so the receiver also acknowledges after each quarter of a window.

**Not solved.** A link is one ordered stream, so a large process image delays control messages to that same peer by its
transfer time. Order is what the layers above rely on; see [reliable-post.md](reliable-post.md).

**Fuzzing.** Random bytes stop at a packet's header, so `make fuzz-packets` damages the real packets of a job that forks, pipes, moves and
signals. That is slow: about 27,000 runs so far, under ASan and UBSan, with no crash. It shows little about a peer that lies with care.
