# night-1005: a frame whose feeder was lost got a receipt

Found by an independent test of the night's work. `need -o movie encode <(decode scene)` lost its decoder with the script's node, took that for the end of its input, and was skipped in the next attempt with half a movie.

**Cause.** Only descriptors 0 to 2 were guarded.

**Fix.** The pledge names the pipes that the need inherits, and real programs read those through the daemon, also after a move. A read forfeits the receipt, and so does opening a FIFO that the need did not make. We first meant to refuse a receipt to any need that holds such a pipe, but a loop over `3< <(list)` would then never skip a frame.

**Cost.** Such a frame runs again in every attempt, and reads its pipe as if that were on another node.

**Not mended.** A real program's opening of a FIFO by name is missed where its opens are not trapped, as on a node that is alone on the job's model. So is what it reads from a socket.

**Tests.** `frame-whose-feeder-dies-with-its-script-is-not-taken-for-finished`, `frame-that-read-a-pipe-of-its-scripts-has-no-receipt`, `frame-that-read-a-fifo-of-its-scripts-has-no-receipt`.
