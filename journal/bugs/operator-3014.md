# operator-3014: a drain misses its deadline if an open file cannot move

`vp drain --deadline` gives 1 after 5 s, and never empties the node, if a script has a locked or removed file open there.

**Found by** an independent test of the operator's tools.

**Cause.** `StreamDuty` (`daemon/drain_duties.cc`) takes no notice of the deadline, and `Deadline` ends only processes that are still on the node.

**Not tried.** The file's home knows only the nodes of its holders, so to end just them takes a new message. To end the whole job would lose frames that never used the file.

**Fix.** At the deadline such a file no longer holds the drain. It serves until the node stops, and is then lost as in a crash. See [closed and sealed](../closed-and-sealed.md).

**Test.** `drain-keeps-its-deadline-though-a-file-cannot-move`.
