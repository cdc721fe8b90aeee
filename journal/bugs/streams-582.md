# streams-582: `chmod` of a redirected output succeeded, and changed nothing

`chmod 600 /dev/stdout` on another node's file, and `fchmod` with `vp run keygen >key`, changed the proxy's own pipe. The file stayed open to everybody. So it was for `chown`, and for a far file's times.

**Found by** an independent test of the clients.

**Fix.** The calls that alter a file by its name are trapped in a program that holds a far file. If the name leads to its proxy, the call is made on the file's own path, or else at its home, or else fails, and `vp run` says why.
Where the name has a link in it, the program opens it with `O_PATH` to find that out.

For the client's stdout, the agent changes the mode or the owner, with the caller's rights, if the file's path leads to it on that machine. Otherwise the call gives `EPERM`, and `vp run` says why.

Tests: `chmod-of-dev-stdout-closes-a-far-file`, `fchmod-closes-the-jobs-redirected-output` and `far-file-is-reached-by-any-name`.

Cost: a trap for each such call in those programs, and two more calls if its path may have a link. What is left, for the client's files, is in [streams-18](streams-18.md). The fix brought [streams-590](streams-590.md).
