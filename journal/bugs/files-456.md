# files-456: a free byte cannot be locked while somebody waits for a wider range

On Linux the same programs finish.

**Found by** an independent attempt to break the fix of [files-223](files-223.md), which caused it.

**Cause.** A process that waits in its kernel may get the lock at any moment, so its claim counts as held.

**Left open at first.** Such a waiter would have to wait outside the kernel, and claim anew for each try. That was not tried. The fix that caused this stays, since the bug that it mended lost data in silence. The case is `free-byte-is-taken-though-somebody-waits-for-the-whole-file`.

A user saw: on FUSE or a mount with local locks, a program that only waits for a record lock keeps programs on other machines from all of that range, so they can wait for each other for ever.

**Ended: refused aloud.** The emulation of locks is gone ([why](../one-tmp.md#locks)). A lock on a mount that keeps locks local gives `ENOLCK` and fails the job, which `lock-on-a-mount-with-local-locks-fails-aloud` shows. Its own case now runs with locks at the server, and passes.

**Open.** On a mount with `nolock` or `local_lock`, a record lock is refused even on a free range, and the job fails.
The case `free-byte-is-taken-beside-a-waiter-on-a-mount-with-local-locks` asks for the right result, and is expected to fail.
