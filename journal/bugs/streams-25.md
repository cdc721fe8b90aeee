# streams-25: stderr waited behind an unread stdout

The client had one queue for all its outputs. It now has one for each file, pipe or terminal that they lead to, so order is kept only where it can be seen.

Test: the case `stderr-passes-an-unread-stdout`. It cost nothing.
