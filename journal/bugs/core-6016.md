# core-6016: a program with 300 far pipes cannot start

Found by an independent test of the core.

A need that inherits some 300 pipes' read ends gives 126 on another node, and a program that holds them cannot move. The message wrongly says that the machine forbids seccomp filters.

**Cause.** By reading: the first filter has rules for each watched number (`trap_watched`, `native/trace/filter.cc`), and outgrows the kernel's 4,096 instructions. Only later filters fall back on watching all numbers (`most_watched`, `native/calls/watching.cc:15`).

**Fix.** A program that starts with more than 64 watched numbers has all of them watched.

**Test.** `frame-starts-with-hundreds-of-inherited-pipes`.
