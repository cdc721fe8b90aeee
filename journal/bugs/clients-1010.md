# clients-1010: a node's death replaced a finished job's figures with guesses

After the scribe was drained and the frames' node died, `vp frames` gave a peak memory of 0 and other times, marked `exact`.

**Found by** an independent test of the clients.

**Cause.** At a verdict, parents' nodes say what they were told. A new coordinator had nothing else of those attempts, and built them from that. Such an account ranked with the node's own, and won the tie against the file.

**Fix.** Hearsay has a standing of its own, below what the attempt's node saw and above word that it runs. It is never `exact`. A line needs no new field for that: it is inexact, and its reason is not node failure.

**Test.** `finished-frames-keep-their-figures-when-their-node-dies-later`.
