# night-1005: a frame whose feeder was lost got a receipt

Found by an independent test of the night's work. `need -o movie encode <(decode scene)` lost its decoder with the script's node, took that for the end of its input, and was skipped in the next attempt with half a movie.

**Cause.** Only descriptors 0 to 2 were guarded.

**Fix.** The pledge names the pipes that the need inherits, and real programs read those through the daemon, also after a move. A read forfeits the receipt. We first meant to refuse a receipt to any need that holds such a pipe, but a loop over `3< <(list)` would then never skip a frame.

**Cost.** Such a frame runs again in every attempt, and reads its pipe as if that were on another node.

**Not mended.** A real program that opens a FIFO by its name, or reads a socket, is not seen.

**Tests.** `frame-whose-feeder-dies-with-its-script-is-not-taken-for-finished`, `frame-that-read-a-pipe-of-its-scripts-has-no-receipt`.
