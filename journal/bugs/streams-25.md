# streams-25: stderr waited behind an unread stdout

The client had one queue for all its outputs. It now has one for each file, pipe or terminal that they lead to, so order is kept only where it can be seen.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `stderr-passes-an-unread-stdout`. It cost nothing.
