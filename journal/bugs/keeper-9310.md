# keeper-9310: a kept frame that goes on is ended for its own log

**Found by** an independent test of kept frames. Another machine took over the frame's open log during a restart. The frame went on, and was ended with 126 after 10 s.

**Cause.** A claim that had to be won back was treated as a new one.

**Fix.** It stays frozen for as long as it would be awaited, and then starts afresh with no retry used. It idles in its room meanwhile. To have the other machine hand the log back would be quicker, and was not built.

**Tests.** `kept-frame-with-its-log-open-goes-on-beside-another-writer`.
