# programs-1303: a program that leaves an owed pipe unread is slowed

**Open.** It is the cost of [programs-1001](programs-1001.md). 200,000 calls took 12.2 s, where they had taken 0.06 s.

**Found by** an independent test of that fix.

Every call of a program that can read such a pipe is stepped until the owed bytes are read. To stop stepping after a while would bring back the wrong answer.
After many steps the program could add a seccomp filter for the pipe's numbers instead, as a pump's holder does. That was not built.
The case is `program-is-not-slowed-by-a-full-pipe-that-it-reads-later`.
