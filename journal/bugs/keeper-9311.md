# keeper-9311: a signal to an awaited kept frame is lost

**Found by** an independent test of kept frames. `vp kill -s USR1` gave 0, and the frame went on without it.

**Cause.** A need drops a signal while it has no attempt.

**Fix.** It keeps up to 1,024 for the attempt that goes on, which has them blocked until it has the frame.

**Tests.** `signal-to-an-awaited-kept-frame-arrives-when-it-goes-on`.
