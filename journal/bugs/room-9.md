# room-9: `need --retry` swallowed signals

`kill %1` did nothing to `need --retry 1 timeout 600 render &`, and `kill -INT $!` never reached a renderer that had a handler for it.

The retrier assumed that a group's signal reached the attempt, but `timeout` makes a group of its own. It also went on ignoring what it had begun by ignoring.

A signal now says whether it was sent to a process, a group, or something wider. A retrier that leads its group passes that group's signals to a group that its attempt leads. It catches the signals that were ignored as well, and starts each attempt with those ignored.

The cases are `killing-a-retried-needs-group-ends-it` and `retried-need-passes-on-a-signal-that-it-began-by-ignoring`.

The layout of a signal, and the image of a waiting `need`, have changed.
