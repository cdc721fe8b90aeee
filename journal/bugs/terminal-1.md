# terminal-1: At a terminal, Ctrl-C and Ctrl-Z missed a bash shot that made process groups

A `#!/bin/bash` shot with `set -m` lost only its script to Ctrl-C, and its workers ran on. Ctrl-Z did nothing. One `tcsetpgrp` by
any process sent all later keys to the foreground group.

**Found by** an independent review of version 0.2.0 (f0d7619).

The keys now go to that group only while an interactive shell has the terminal: one that called `tcsetpgrp` or `tcgetpgrp` while
ignoring SIGTSTP and SIGQUIT and not leaving SIGTERM at its default, and has since asked for a line. When it gives the terminal
back to the job's first group, or a Ctrl-C finds it gone, the keys are the job's again.

`ctrl-c-ends-every-group-of-a-bash-shot`, `ctrl-z-stops-a-bash-shot-that-makes-groups` and
`ctrl-c-ends-a-shot-that-has-run-an-interactive-shell` show it.

A program that uses `tcsetpgrp` and is no such shell no longer directs the keys. `SetForeground` has two more fields.
