# clients-262: a write that has returned can still be refused by the client's disk

A user sees: with `vp run -c 'cat part && rm part' >whole`, if the disk fills within the last megabyte of a large part, `cat` succeeds and the part is removed. So it is for a shell's `echo`, and for any write after a Ctrl-C if the file's server is slow to refuse it. `vp run` says that output was lost, and gives 1.

**Found by** reading, while [clients-261](clients-261.md) was fixed.

**Cause.** A shell's writes, and those of a program that writes much, [return before they reach the client](../../docs/write-behind.md). The next command waits until the client has answered them, but goes on whatever became of them.

**Still open.** The contract lets such a write fail late, but also says that this command never loses both. The case `part-is-kept-if-the-clients-disk-fills-as-it-is-copied` shows it.

No fix has been built. Every write to such a file could wait for its answer, but `vp run shot >log` would then make a round trip for each line, and a stopped client would hold up each `echo`.
A write could instead be failed after the event, by ending its process, but the contract says only that later writes fail.

An independent attack on clients-261 found that a stall is enough after a Ctrl-C: a trap's slow write is answered early, the job ends, and `vp run` drops the bytes after 2 s without progress. It says so, and gives the trap's status. The case is `trap-keeps-its-part-if-the-clients-server-stalls`.
To hold that answer back was tried, and kept the trap from running within its grace. To keep the bytes until the grace has run out has not been tried.
