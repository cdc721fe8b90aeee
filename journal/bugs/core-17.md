# core-17: vsh forgot an unwaited child's status after a million forks

The shell reaps at once and keeps statuses by number, so a later child with the same PID replaced the status.

A fork now passes over the numbers that its shell remembers. The builtin `kill` says "no such process" for a child that has ended, without asking,
since the number may be a stranger's. To keep the PIDs claimed would have made a script that never waits run out of them.

Test: `shell-remembers-a-status-through-a-million-forks`.

At first a shell that remembered a million children let its forks reuse their PIDs, and `wait` gave a later child's status. A node has few more PIDs
than that, so the next `&` now fails with "Cannot fork", as a fork does on Linux when zombies hold every PID.
Test: `shell-gives-no-child-the-pid-of-one-that-was-not-waited-for`.

The cost is that a script that never waits fails at a million background commands. It used to meet the limit on its memory at about twice that.
