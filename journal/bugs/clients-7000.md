# clients-7000: a wrapper for vsh gets -- before the script's name

Found by an independent test of the fix for [clients-6902](clients-6902.md).

With the first line `#!/usr/bin/vsh /path/wrapper`, the wrapper gets `--` as `$1`, and the script's path as `$2`. 0.3.0 did not run the wrapper at all.

**Cause.** `options_for_vsh` (`src/shell/run/programs.cc:128`) puts `--` after an operand, as in [clients-6903](clients-6903.md).

**Fix.** `read_first_line` (`base/first_line.h`) is the one reader, for `vp run`, a resumed job and `vsh`. It strips a carriage return first, and gives `vsh` a script only if the line is missing or has nothing but options. All else goes to `execve`.

**Test.** `script-whose-first-line-gives-vsh-a-wrapper-is-its-first-argument`.
