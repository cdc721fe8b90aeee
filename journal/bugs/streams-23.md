# streams-23: `/dev/stdin` of a file was not the file

The path led to the proxy, and `vsh` showed only a mode for it.

`stat` on such a path now asks the file's home, in `vsh` and in a real program that has a far file open for reading. Such a program's open for reading opens the
file anew: by its own path, or else by going to its home.

Tests: the cases `dev-stdin-of-a-far-file-is-that-file` and `test-sees-the-size-of-redirected-input`. Cost: each `open` and `stat` of such a program is trapped.

`vsh` now opens such a file anew for reading too, by the path that its home gives, if that leads to the same file. The case is `shell-opens-dev-stdin-of-a-file-anew`.

**Still open.** An open for writing, and one by a process that can neither find the file nor move, still duplicate the descriptor.
The case `shell-opens-dev-fd-of-a-file-anew-for-writing` shows it.

A user sees: in `vsh`, `>/dev/fd/3` of a redirected file goes on from where the script had written, where Linux empties the file and starts again at the top.
