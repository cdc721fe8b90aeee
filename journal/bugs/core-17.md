# core-17: vsh forgot an unwaited child's status after a million forks

The shell reaps at once and keeps statuses by number, so a later child with the same PID replaced the status.

**Found by** an independent review of version 0.2.0 (f0d7619).

A fork now passes over the numbers that its shell remembers. The builtin `kill` says "no such process" for a child that has ended, without asking,
since the number may be a stranger's. To keep the PIDs claimed would have made a script that never waits run out of them.

Test: `shell-remembers-a-status-through-a-million-forks`.

At first a shell that remembered a million children let its forks reuse their PIDs, and `wait` gave a later child's status. A node has few more PIDs
than that, so the next `&` was made to fail. Test: `shell-gives-no-child-the-pid-of-one-that-was-not-waited-for`.

That ended a script that never waits. Now, beyond 900,000 (225,000 since [a node has fewer PIDs](../four-thousand-nodes.md)), the children that ended first give up their PIDs and keep only their statuses, in 8 bytes each. That is done only for
those whose `$!` the script never expanded, which POSIX would even let it forget. `wait -n` still returns each, and so does `wait PID` until a later child has that PID.
Test: `shell-goes-on-past-a-million-unwaited-children`. The shell's image has one more list.

**Still open.** `&` still fails if a script has taken `$!` for a million children and waited for none. Nothing is forgotten then. Each of those PIDs must go on naming one child, and the node has no others,
so the fork fails as it does on Linux when zombies hold every PID. To reuse them gave `wait` a wrong status, as above. The case is `shell-goes-on-past-a-million-children-whose-pids-it-has-read`.

A user sees: a script that has read `$!` for a million children, and waited for none of them, ends with "Cannot fork" at its next `&`.

**Now a stated limit,** which is no fix. Linux too refuses a fork when PIDs run out. It is loud. The case `shell-that-remembers-more-children-than-there-are-pids-says-so` asserts what is promised, in place of `shell-goes-on-past-a-million-children-whose-pids-it-has-read`.

**Open.** A script that has read `$!` for about a quarter of a million children, and waited for none, ends with "Cannot fork".
The case `shell-goes-on-past-a-million-children-whose-pids-it-has-read` asks for the right result, and is expected to fail.
