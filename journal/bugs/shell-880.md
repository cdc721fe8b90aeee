# shell-880: a script's first line was misread

A bash script with a byte-order mark or blanks before its `#!` ran in `vsh`, and rendered the frame `{1..3}` with status 0. `#!/bin/sh -l` read no profile.

**Found by** trying scripts as editors and templates save them.

**Cause.** The kernel overlooks such a line, and the calling shell then reads the script itself. Typed in bash that is right by luck. `-l` was accepted and ignored.

**Mended.** `vp run` and `vsh` give the script to the interpreter that the line names. Refusing it was simpler, but would have stopped scripts that work today.
A displaced line that names `sh` stays a comment, as on Linux. `-l` reads `/etc/profile` and `~/.profile`, as dash does. A `#!` line that ends in a carriage return still fails, and now says why.

Tests: `bash-script-with-a-spoilt-first-line-is-not-run-as-sh`, `script-that-a-job-runs-is-given-to-its-displaced-interpreter`, `script-with-windows-line-ends-is-told-so`,
`first-line-that-asks-for-a-login-shell-reads-the-profile`.
