# shell-15: a user's own program called `vsh` was never run

The shell trusted the name. It now trusts the signature, and the name only if the file cannot be read.

Test: `own-program-called-vsh-is-run`.
