# keeper-9314: fanotify fails or misjudges a kept frame's openings

**Found by** an independent test of kept frames, and by one of the guards between users. On NFS 4, `tar x` failed for a file of mode 0. A program that forbids core dumps was taken to append to what it read. A reader could claim another user's log by changing its flags in memory. A chroot's `/proc` failed every kept frame. By reading, the 129th on a machine failed too.

**Cause.** fanotify opens each file again, does not give the flags, refuses marks on `proc`, and has 128 groups for a user.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md), and reads the flags of the descriptor that the kernel has made. 200 kept frames ran at once on one machine, in a single trial.

**Tests.** `kept-frame-unpacks-an-archive-with-links` in `tests/debian`, `kept-frames-that-forbid-core-dumps-may-read-one-scene`, `reader-of-anothers-log-ends-no-kept-frame`, `kept-frame-runs-on-a-machine-with-a-chroots-proc`.
