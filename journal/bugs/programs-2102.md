# programs-2102: a program with its own seccomp filter is slowed while it leaves an owed pipe unread

**Open.** It is what remains of [programs-1303](programs-1303.md). Its answers are right. The case is `filtered-program-is-not-slowed-by-a-full-pipe`.

The program's filter might kill it for the calls that add ours, so it is stepped throughout. Ours could be added before its own, but every such program would then have all its reads trapped.
