# programs-1002: a lock on a shared pipe excluded nobody

Frames that took turns by locking their stdout, as `make -O` does, each locked a proxy of their own.

**Found by** an independent test of real programs.

A program that locks another node's pipe now moves to its home, as one does for a record lock on a file, and locks the kernel's pipe there.
The cases are `lock-on-a-shared-pipe-keeps-its-writers-apart` and `far-pipes-give-what-the-kernels-do`. The cost is a move, and that such programs gather on one node.

**Still open** for a program that cannot go there, such as a need's, or that finds no kernel descriptor there because others are writing behind. It locks its proxy, and the job gets a notice.
To refuse the lock would fail `need make -O | tee`, whose processes share one proxy and are kept apart. It is open too, with no notice, for the client's own pipe or terminal, which has no home to go to.
That needs a lock that the stream's home or gateway keeps for a process. The case is `lock-on-the-clients-pipe-keeps-its-writers-apart`.
