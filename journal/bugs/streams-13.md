# streams-13: an edge-triggered writer was never woken

A write that gave `EAGAIN` did not show its proxy as full, so there was no edge when there was room again. It now does, and so does a short write.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `edge-triggered-writer-hears-of-room`. It cost nothing.
