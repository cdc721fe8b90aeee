# room-9: `need --retry` swallowed signals

`kill %1` did nothing to `need --retry 1 timeout 600 render &`, and `kill -INT $!` never reached a renderer that had a handler for it.

The retrier assumed that a group's signal reached the attempt, but `timeout` makes a group of its own. It also went on ignoring what it had begun by ignoring.

A signal now says whether it was sent to a process, a group, or something wider. A retrier that leads its group passes that group's signals to a group that its attempt leads. It catches the signals that were ignored as well, and starts each attempt with those ignored.

The cases are `killing-a-retried-needs-group-ends-it` and `retried-need-passes-on-a-signal-that-it-began-by-ignoring`.

The layout of a signal, and the image of a waiting `need`, have changed.

SIGKILL and SIGTSTP for the group still missed the attempt's own group. An attempt that dies with its parent now takes the group that it leads with it. The retrier catches SIGTSTP, passes it on like any other signal, and then stops. The cases are `sigkill-for-a-retried-needs-group-ends-all-of-it` and `ctrl-z-for-a-retried-needs-group-stops-all-of-it`. SIGKILL for the retrier alone ends that group too.

**Still open.** The retrier cannot catch SIGSTOP. To send it on from the daemon would race with the SIGCONT that follows, and could leave a frame stopped for good. `sigstop-for-a-retried-needs-group-stops-all-of-it` shows it.

A user sees: SIGSTOP for `need --retry` alone, or for its group when the command has made a group of its own as `timeout` does, leaves the command running.
