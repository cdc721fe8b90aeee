# room-9: `need --retry` swallowed signals

`kill %1` did nothing to `need --retry 1 timeout 600 render &`, and `kill -INT $!` never reached a renderer that had a handler for it.

**Found by** an independent review of version 0.2.0 (f0d7619).

The retrier assumed that a group's signal reached the attempt, but `timeout` makes a group of its own. It also went on ignoring what it had begun by ignoring.

A signal now says whether it was sent to a process, a group, or something wider. A retrier that leads its group passes that group's signals to a group that its attempt leads. It catches the signals that were ignored as well, and starts each attempt with those ignored.

The cases are `killing-a-retried-needs-group-ends-it` and `retried-need-passes-on-a-signal-that-it-began-by-ignoring`.

The layout of a signal, and the image of a waiting `need`, have changed.

SIGKILL and SIGTSTP for the group still missed the attempt's own group. An attempt that dies with its parent now takes the group that it leads with it. The retrier catches SIGTSTP, passes it on like any other signal, and then stops. The cases are `sigkill-for-a-retried-needs-group-ends-all-of-it` and `ctrl-z-for-a-retried-needs-group-stops-all-of-it`. SIGKILL for the retrier alone ends that group too.

The retrier cannot catch SIGSTOP, so that left the command running. It now passes it on while it is stopped, as a call of its own, and so before any SIGCONT that it passes on.
A SIGCONT that reaches the command directly could come first, so the retrier follows it with one of its own, and the command then gets two. SIGTTIN and SIGTTOU are passed on as SIGTSTP is.
The cases are `sigstop-for-a-retried-needs-group-stops-all-of-it` and `every-stop-for-a-retried-need-reaches-its-command`. The command stops a moment after `kill` has returned.
Each process's record now says to whom its SIGSTOP was sent.

A retrier that began with a signal blocked kept it for ever. It now unblocks all, and starts each attempt with the mask that it was given. The case is `retried-need-passes-on-a-signal-that-it-began-by-blocking`.
