# security-18: refused signals crippled the job that they were aimed at

Each refused group signal left a mark on the group for ten minutes, and every move of a member carried them all.

A group now gets no mark from a sender who may signal nobody in it on that node, and a refused signal is not passed to those who join later.

Test: `refused-signals-leave-anothers-job-unharmed`.

**Still open.** Each node that a wave visits still remembers its caller for ten minutes, in some tens of bytes that are charged to nobody.
