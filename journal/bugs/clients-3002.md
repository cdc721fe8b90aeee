# clients-3002: a far need's poll misses its socket's input

Found by an independent test of the clients. **Open.**

A need that inherits a two-way socket, as from `multiprocessing.Pipe` or Node.js, may run on another node, where no poll shows that socket's input. Its work is skipped with status 0, or hangs.

**Cause.** `stream_for` lets a need leave with any socket, TCP too, and not only one that stands for a pipe. The proxy has one direction, which is out unless it is descriptor 0.

**Test.** `need-hears-what-is-sent-on-its-inherited-socket`.
