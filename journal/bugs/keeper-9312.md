# keeper-9312: a kept frame that finishes just after a cut loses its status

**Found by** an independent test of kept frames. The picture was whole and the machine came back in time, but the job gave 137.

**Cause.** The keeper was let go before any other node had the status.

**Fix.** It stays until the exit has been acknowledged. Its licences are free a round trip and up to 10 ms later.

**Tests.** `kept-frame-that-finishes-just-after-a-cut-keeps-its-status`.
