# clients-4802: frames of a loop over a named FIFO are not retried

Found by an independent test of the fixes to the clients.

With `while read f <&3; do need --retry 1 --on fail render & done 3<fifo`, a failed frame is not tried again and the job fails, though only the loop read the FIFO. So too with a FIFO of tokens that is open as `4<>fifo 3<fifo`.

**Cause.** `is_watched` now takes in named FIFOs, and `bytes_to_undo` charges a failed attempt with everybody's reads.

**An earlier mend.** A FIFO's home does not count the reads of a process that is under no need, since it is in no attempt. And a FIFO is not watched if the need also holds a writable opening of that path.

**That left it open** if another need reads the FIFO during the attempt, as with a pipe: `frames-of-a-needs-loop-over-a-named-fifo-are-retried`. The home would have to count for each attempt. Nor are a real program's two openings known to be of one FIFO.

**Fix.** Nothing is inferred from totals now. An attempt tells its need before it takes anything from an inherited input, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `frames-of-a-needs-loop-over-a-named-fifo-are-retried`.
