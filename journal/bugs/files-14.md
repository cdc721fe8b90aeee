# files-14: vsh did not go home, and said "no such file" or matched nothing

After `t=$(mktemp); rm $t`, or under `need`, tests and patterns missed the artist's files with status 0. `tool &` ran another program than `tool` if a folder in
`/tmp` was first on `PATH`.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A stale record of ties kept the shell from trying to go, only opens were ever explained, and `PATH` counted only if nothing was found.

**Fix.** The shell tries to go, and the move looks at its ties afresh. If it must stay, home is asked about each path that it misses and each pattern that it
matches, and the job fails if home has such a file, or cannot be asked. A missed folder counts only if it is older than the job, since frames may each make one
if they miss it. Home is also asked about the first eight local folders that come before a command's on `PATH`.

**Shown by** `background-command-finds-an-older-file-after-mktemp`, `script-under-need-is-not-told-that-a-file-is-missing`,
`background-command-runs-the-first-program-on-its-path`, `frames-under-need-are-not-told-that-older-things-are-missing`.

**Cost.** A round trip to home for each such miss, and for each such folder on `PATH`.
