# shell-150: `$LINENO` in `PS4` was 0

With `PS4='$LINENO '`, `set -x` put 0 before every command. A prompt is compiled apart from the script, and its instructions had no line.

**Found by** [an independent attack on the fix of shell-72](../readings/shell.md).

They now get that of the traced command. The test is "PS4 has the line of the traced command" in `tests/shell/cases/options.cases`. Cost: a copy of the prompt's code for each prompt that has a `$`.
