# clients-3014: a need that read a socket or a long here-string is skipped

Found by an independent test of the clients.

A `need -o` that read a socket, or a long here-string from bash, on descriptor 3 gets a receipt, so `vp resume` keeps its old picture. With a pipe or a short here-string it runs again.

**Cause.** `watch_outside_pipes` watches only FIFOs, though `-i` cannot name a socket or a removed file either.

**Fix.** A removed file that can be read is a side stream, as in [clients-3013](clients-3013.md): only a need that uses it loses its receipt.
A socket above stderr cannot be watched, since its proxy would have one direction and pass no descriptors. So a need that holds one gets no receipt, and a notice says so.

**Cost.** Frames that inherit a socket are all rendered again, even if they did not use it.

**Test.** `need-that-read-a-socket-or-a-long-here-string-is-not-skipped` and `need-that-only-holds-a-side-stream-is-skipped`.
