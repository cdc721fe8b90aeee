# shell-72: a command substitution in `PS1`, `PS2`, `PS4` or `ENV` was empty

Those were expanded inside one step, which cannot fork and wait.

**Found by** whom, or how, was not recorded.

A prompt that has a command substitution is now expanded and written by a subshell, for which the shell waits; `$?` is left alone. For `ENV`, the same commands give the file's name, and are run twice.
What such a prompt assigns, as in `$((n += 1))`, is therefore lost with the subshell. Other prompts are expanded as before.

The subshell's end sends no `SIGCHLD`. At first it did, and a script with a trap on that signal traced its trap without end. A function named `command` hung it too, and `$LINENO` was always 1.

Tests: `prompt-runs-its-command-substitution`, and seven scripts in `tests/shell/cases`. Cost: a child for each such prompt, and a changed field in a shell's image.
