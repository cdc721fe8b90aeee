# security-18: refused signals crippled the job that they were aimed at

Each refused group signal left a mark on the group for ten minutes, and every move of a member carried them all.

**Found by** an independent review of version 0.2.0 (f0d7619).

A group now gets no mark from a sender who may signal nobody in it on that node, and a refused signal is not passed to those who join later.

Test: `refused-signals-leave-anothers-job-unharmed`.

Each node that a wave visits also remembers its caller for some minutes, and that was charged to nobody, so a loop of `kill -0 0` grew a daemon by
megabytes a second. It now counts against half of the sender's share of memory, apart from the rest. A node that holds more says so in its answers,
and each node then sends that user's waves at ten a second for the next ten seconds. None is refused. A wave's outcome has one more flag.
Test: `group-signals-from-endless-callers-kill-no-node`.

[security-50](security-50.md) has the marks that a user leaves on its own job.
