# shell-15: a user's own program called `vsh` was never run

The shell trusted the name. It now trusts the signature, and the name only if the file cannot be read.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `own-program-called-vsh-is-run`.
