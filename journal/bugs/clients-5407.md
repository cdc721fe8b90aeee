# clients-5407: a retried need skips an item of a FIFO that it holds both ways

Found by an independent test of the fixes to the clients.

After `exec 4<>queue 3<queue`, an attempt that has read an item and failed is tried again with the next item, and the job gives 0.

**Cause.** `also_writes_to` (`src/shell/rewind.cc:40`) takes any such FIFO for a semaphore, whether or not the token was given back.

**Fix.** Nothing is inferred from totals now. An attempt tells its need before it takes anything from an inherited input, by [the rules for descriptors](../frames.md#descriptors). Only the job server that `MAKEFLAGS` names is exempt, so the job fails and says why.

**Test.** `retried-need-skips-no-item-of-a-fifo-that-it-holds-both-ways`.
