# keeper-9318: many signals at once freeze a kept frame for good

**Found by** an independent test of the guards between users. After 60,000 signals to a stopped frame, it froze and heard no more.

**Cause.** All went in one order, which was too long for the socket, so no lease got through.

**Fix.** An order has 256 at most.

**Tests.** `kept-frame-outlives-many-signals-sent-while-it-is-stopped`.
