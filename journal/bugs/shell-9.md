# shell-9: a function under `need -c "$@"` saw the script's variables as empty

The analysis of what a child can read skipped an option's value as one word, though an expansion may give several, the command among them.

**Found by** an independent review of version 0.2.0 (f0d7619).

A value that may split now makes the child take every variable. That costs larger images for `need -c $n ... &`, and nothing for `need -c "$n"`.

Test: `function-under-need-sees-the-scripts-variables`.
