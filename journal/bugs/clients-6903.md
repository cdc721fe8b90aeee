# clients-6903: a first line with vsh -c gets -- for the script's name

Found by an independent test of the fixes for clients-6110. **Open.**

A script that begins `#!/usr/bin/env -S vsh -c ...` gets `--` as `$0`, and its own path as `$1`.

**Cause.** `options_for_vsh` (`src/shell/run/programs.cc:128`) puts `--` after the text of `-c`, as `shebang_options` did.

**Test.** `script-whose-first-line-has-vsh-c-gets-its-own-name`.
