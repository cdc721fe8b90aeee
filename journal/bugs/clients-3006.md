# clients-3006: a retried need can find its input empty

Found by an independent test of the clients. **Open.**

A `need --retry` that has read from a socket, which is what Node.js gives it as stdin, or from a named FIFO on another descriptor, is tried again without that input, and can give 0.

**Cause.** `is_watched` leaves out sockets, terminals, and named FIFOs other than stdin.

**Test.** `retried-need-gets-no-empty-input-from-a-socket` and `retried-need-gets-no-empty-input-from-a-named-fifo`.
