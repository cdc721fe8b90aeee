# keeper-6604: after a discard, the next attempt on that machine fails with EINTR or error 512

**Mended,** but for the forms below.

**Cause.** A discard fails each unsent write with ERESTARTSYS, and Linux keeps that error with the file until somebody syncs it. The next program of that machine to write the file gets EINTR from `close`, or 512 from `fsync`, though its own bytes have landed. So a retry that ran on the machine that had been cut off failed, aloud, whether it was kept or not.

It was hidden by the warden's own flush, which waits in `fdatasync` on a program's first file, and so takes that file's error. Our first case had only one file, and passed with or without a mend. With three files in each of two frames, the shot failed at the first try.

**Fix.** After a discard the warden already opened each locked file as its user. It now does so for each written file too, and syncs it. It finds those by path and checks the inode.

**Not chosen.** A borrowed descriptor of each file could be synced behind the gate, with no race. But it would have to be held from the freeze, and a program that went on after a stall could find its `flock` still held, or its new executable busy. A held path makes NFS hide a file that is removed.

**What is left.** All by reading, and all aloud:
- The warden knows only the files that were open at the freeze, so not one whose `close` had begun.
- If the daemon has died, the warden ends without waiting for those syncs.
- The next attempt does not wait for them either. They are sent first, and have fewer requests to make.

A kept frame's watch still syncs each file as it is opened, which spares its `close` in those forms, but not its `fsync`.

**Test.** `late-writes-leave-no-error-for-the-next-attempt` in `tests/debian`. The imitation of NFS keeps no such error.
