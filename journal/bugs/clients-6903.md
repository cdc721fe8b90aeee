# clients-6903: a first line with vsh -c gets -- for the script's name

Found by an independent test of the fixes for clients-6110.

A script that begins `#!/usr/bin/env -S vsh -c ...` gets `--` as `$0`, and its own path as `$1`.

**Cause.** `options_for_vsh` (`src/shell/run/programs.cc:128`) puts `--` after the text of `-c`, as `shebang_options` did.

**Fix.** `read_first_line` (`base/first_line.h`) is the one reader, for `vp run`, a resumed job and `vsh`. It strips a carriage return first, and gives `vsh` a script only if the line is missing or has nothing but options. All else goes to `execve`.

**Test.** `script-whose-first-line-has-vsh-c-gets-its-own-name`.
