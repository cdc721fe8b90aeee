# terminal-6: A Ctrl-Z during `wait` stopped a later command

The client keeps a Ctrl-Z while a shell is handing the terminal over. It kept it without limit, so a key pressed during `wait`
stopped whichever command came next.

**Found by** an independent review of version 0.2.0 (f0d7619).

A kept key is now dropped once the shell has been busy for 500 ms. A round trip to the shell comes first, and a slow one earns
more time, so a stalled cluster loses no key. A key that awaits the SIGCONT of `fg` is still kept.

`ctrl-z-during-wait-stops-no-later-command` shows it.

A key pressed in the first 500 ms of a line still stops a command that begins within them.
