# promises-1004: a function under `need --timeout` ran with its variables empty

`need --timeout 60 frame &` ran the function without the script's variables, so `>$out/$f` wrote to `/`. So it was with `--name`, `--log`, `--on` and `--evict`.

**Found by** an independent test of the promises.

A fork leaves behind the variables that its code cannot read. That analysis had its own list of the options of `need` that take a value, and took `60` for the command.
Now `room::length_of_option` serves both it and `need`, and an option that it does not know makes the fork carry everything.

Reading the analysis against every builtin showed three more of the kind, which are mended too:

- `exec need frame` and `setsid need frame` also run a function.
- `PS4` may name any variable, and can be set by `read`, `for`, `${PS4=...}` and a quoted operand of `export`.
- Computed arithmetic left behind a number that was padded to over 128 bytes.

The case is `function-under-need-keeps-its-variables`. `ShellInheritance` in `tests/shell` generates 200 scripts, and fails if a builtin or an option of `need` is missing from them.
A run on one node is no reference by itself, since every fork uses the analysis. So that run also has an alias, which makes a fork carry everything.

**Cost.** A child that has `exec "$program"` now carries every variable, as one with `"$program"` did already. That was not timed.
