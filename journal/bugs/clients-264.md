# clients-264: two clients that read one pipe got the same lines

Two `vp run` read 20,000 tokens from one pipe, and between them got up to 36,384.

**Found by** an independent test of the clients.

**Cause.** The client lent the job what it had only seen in the pipe, by `tee`, and took it later. Another reader could take it meanwhile, and the client then took other bytes in its place.

**Fix.** A stdin that is a pipe is no longer lent. What is taken from a pipe cannot be put back, and nothing shows whether it has another reader, so no loan of one can be right.

**Test.** `two-clients-take-each-token-of-one-input-once`.

**Cost.** Each line that `vsh` reads from such a pipe takes a round trip to the client: 20,000 lines took 3 to 6 s on a busy machine, where they had taken 0.1 s. A stdin that is a file is lent as before, and so are the job's own pipes.
