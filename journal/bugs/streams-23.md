# streams-23: `/dev/stdin` of a file was not the file

The path led to the proxy, and `vsh` showed only a mode for it.

`stat` on such a path now asks the file's home, in `vsh` and in a real program that has a far file open for reading. Such a program's open for reading opens the
file anew: by its own path, or else by going to its home.

Tests: the cases `dev-stdin-of-a-far-file-is-that-file` and `test-sees-the-size-of-redirected-input`. Cost: each `open` and `stat` of such a program is trapped.

**Still open.** An open for writing, one in `vsh`, and one by a program that can neither find the file nor move, still duplicate the descriptor.
The case `shell-opens-dev-stdin-of-a-file-anew` shows it.

A user sees: in `vsh`, `</dev/stdin` of a redirected file goes on from where the script had read, where Linux starts again at the top.
