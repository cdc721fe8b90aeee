# core-6003: an edge-triggered reader misses later input

Found by an independent test of the core.

Edge-triggered `epoll` reports no further input on the job's stdin or a far pipe until some of it has been read, so a program that waits for a whole record hangs.

**Cause.** `Watches::await_unready` (`native/calls/waiting.cc`) asks nothing of a proxy that already shows as ready, and only a read resets that.

**Fix.** None yet.

**Test.** `edge-triggered-reader-hears-of-the-rest-of-a-record`.
