# clients-6110: a first line with sh -c gets -- for the script's name

Found by an independent test of the clients.

A script that begins `#!/usr/bin/env -S sh -c ...` gets `--` as `$0`, and its own path as `$1`.

**Cause.** `invocation_of` (`src/cli/run.cc`) takes it for a script for vsh, and `shebang_options` puts `--` after the text of `-c`.

**Fix.** A file whose first line gives the shell `-c` is no script for `vsh`. The kernel executes it, as any other program.

**Test.** `script-whose-first-line-has-sh-c-gets-its-own-name`.
