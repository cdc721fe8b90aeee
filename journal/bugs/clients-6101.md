# clients-6101: a resume empties a side file that a frame's earlier attempt wrote

Found by an independent test of the clients.

If a `need --retry -o` wrote to a file opened with `3>depth` only in an attempt that was cut short, `vp resume` skips the frame, empties the file and gives 0.

**Cause.** `Kernel::note_input` (`src/vproc/kernel.cc:222`) notes the use in the attempt's own undertaking. The next attempt begins with a new one, though the side file is not put back.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors). It is compared with what it was before the first attempt.

**Test.** `side-output-of-an-earlier-attempt-survives-a-resume`.
