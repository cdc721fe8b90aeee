# clients-6902: a wrapper on the first line is not run

Found by an independent test of the fixes for clients-6110.

`vp run` of a script that begins `#!/bin/sh /path/wrapper` runs the script itself and not the wrapper, and can give 0.

**Cause.** `is_shell_script` (`src/base/first_line.h:59`) takes any word but `-c` for an option, and `open_script` (`src/shell/run/start.cc`) then reads the submitted text under the name of the wrapper.

**Fix.** A first line that gives the shell any operand, a wrapper or the text of `-c`, makes the file a program for the kernel to execute.

**Test.** `script-whose-first-line-gives-sh-a-wrapper-is-its-first-argument`.
