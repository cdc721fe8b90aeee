# security-620: a stranger who held the watcher's name could freeze the daemon

A user took the name of the watcher's socket while the machine's daemon was restarted. The new daemon called that name each second, and slept in a close until it was declared dead.

**Found by** an independent test of the operator's tools.

**Cause.** The stranger sent a socket with SO_LINGER before the daemon had seen whose the listener was and closed the connection. It is security-11 on the calling side. Calls to a neighbour, and a client's calls to its node, were closed in the same way.

**Fix.** `connect_local` takes the owner that it expects, and closes a stranger's connection under `os::Impatience`, which ends such a wait.

**Test.** `user-who-takes-the-watchers-name-kills-no-node`. The other two callers have no case of their own.

The case is a race, and does not always fail without the fix. On the build before it, it failed in three runs of three, and then, on a very busy machine, passed in two of four.
