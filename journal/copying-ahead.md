# Copying memory ahead while a program runs

**The problem.** A move froze a program for as long as its memory took to send: 11 s for 2 GiB, measured. A balancer cannot follow load at that price,
and every signal but SIGKILL waited too.
