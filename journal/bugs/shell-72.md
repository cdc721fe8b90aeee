# shell-72: a command substitution in `PS1`, `PS2`, `PS4` or `ENV` is empty

Those are expanded inside one step, which cannot fork and wait.

**Still open.** No fix has been tried. The case is `prompt-runs-its-command-substitution`.

A user sees: a command substitution in a prompt, in `PS4` or in `ENV` gives nothing.
