# clients-6101: a resume empties a side file that a frame's earlier attempt wrote

Found by an independent test of the clients. **Open.**

If a `need --retry -o` wrote to a file opened with `3>depth` only in an attempt that was cut short, `vp resume` skips the frame, empties the file and gives 0.

**Cause.** `Kernel::note_input` (`src/vproc/kernel.cc:222`) notes the use in the attempt's own undertaking. The next attempt begins with a new one, though the side file is not put back.

**Test.** `side-output-of-an-earlier-attempt-survives-a-resume`.
