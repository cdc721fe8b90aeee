# files-460: a record lock fails while its file's node is being drained

A frame opened a log and was moved. While the node that it had left was being drained, its `F_OFD_SETLKW` on that log gave `ENOLCK`.

**Found by** [the promise check](../promise-runs.md), with seed 820101.

**Cause.** Such a call takes the program to the file's home, and a draining node refuses it. [files-227](files-227.md) mended only the case in which the home has come to the program. By reading, `mmap` meets the same refusal.

**A partial fix.** The call waits up to 20 s for the home to leave that node, or for the drain to end. The test is `log-can-be-locked-while-its-node-drains`.

**Mended** for an opening that no program on the drained node has. The caller's node asks for the home, and the drained node compares its programs' descriptors with that opening, not just with that file. A log leaves its keeper as it does for `flock`, and its appends are still made there.
The tests are `log-can-be-locked-while-its-nodes-drain-waits-for-that` and `log-that-is-locked-away-from-a-drained-keeper-loses-no-line`.

To admit the program instead was rejected. A drain's end rests on no process arriving after its muster, and a frame's room would have to be granted there too.

**Refused aloud** if a program that cannot leave that node shares the very opening. One opening cannot be in two kernels. After 20 s the call gives `ENOLCK`, and `vp run` says why, as it does for a caller that is tied. The second test has that too.

**Open.** A record lock fails after 20 s if its descriptor is shared with a program that cannot leave a node that is being drained.
The case `log-can-be-locked-through-an-opening-that-a-drained-nodes-program-shares` asks for the right result, and is expected to fail.

**Fix.** [A draining node is closed, and sealed only once it is empty](../closed-and-sealed.md). The program is let in, and the summoning of the file's home is deleted, with the case that held it to a refusal.

**Test.** `log-can-be-locked-through-an-opening-that-a-drained-nodes-program-shares`.
