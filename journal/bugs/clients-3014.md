# clients-3014: a need that read a socket or a long here-string is skipped

Found by an independent test of the clients. **Open.**

A `need -o` that read a socket, or a long here-string from bash, on descriptor 3 gets a receipt, so `vp resume` keeps its old picture. With a pipe or a short here-string it runs again.

**Cause.** `watch_outside_pipes` watches only FIFOs, though `-i` cannot name a socket or a removed file either.

**Test.** `need-that-read-a-socket-or-a-long-here-string-is-not-skipped`.
