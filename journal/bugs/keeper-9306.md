# keeper-9306: a kept frame takes `/dev/stdin` for empty

**Found by** an independent test of kept frames. A renderer that opened `/dev/stdin` rendered an empty scene, and gave 0.

**Cause.** Its withheld stdin was `/dev/null`, opened for writing, which can be opened anew for reading.

**Fix.** It is a socket with no peer, which can be neither read nor opened. [A loop that ignores the error](keeper-9321.md) is still open.

**Tests.** `kept-frame-does-not-take-dev-stdin-for-empty`.
