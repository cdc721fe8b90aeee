# clients-4802: frames of a loop over a named FIFO are not retried

Found by an independent test of the fixes to the clients. **Open.**

With `while read f <&3; do need --retry 1 --on fail render & done 3<fifo`, a failed frame is not tried again and the job fails, though only the loop read the FIFO. So too with a FIFO of tokens that is open as `4<>fifo 3<fifo`.

**Cause.** `is_watched` now takes in named FIFOs (`src/shell/rewind.cc:29`), and `bytes_to_undo` (`:44`) charges a failed attempt with everybody's reads.

**Test.** `frames-of-a-loop-over-a-named-fifo-are-retried`.
