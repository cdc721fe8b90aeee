# clients-5403: a need that only wrote to the socket on its stdin is not retried

Found by an independent test of the fixes to the clients.

A `need --retry` that has only written to the socket pair on its stdin, or asked for one of its options, is not tried again, and the job fails.

**Cause.** The home counts writes as use (`src/streams/home/homes.cc:454`), and any loan too (`src/streams/holder/descriptions.cc:218`).

**Fix.** Nothing is inferred from totals now. An attempt tells its need before it takes anything from an inherited input, by [the rules for descriptors](../frames.md#descriptors). A write is none.

**Test.** `need-that-only-wrote-to-the-socket-on-its-stdin-is-retried`.
