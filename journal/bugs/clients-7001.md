# clients-7001: a CRLF script for env -S sh is not refused

Found by an independent test of the fix for [clients-6900](clients-6900.md).

A shell script with Windows line ends is not refused if its first line is `#!/usr/bin/env -S sh` with no option. It can give 0 with its pictures under other names, as it does in 0.3.0 and on plain Linux.

**Cause.** `is_meant_for_sh` (`src/base/first_line.h:64`) takes the carriage return for part of the shell's name, and `has_windows_first_line` passes over `-S`.

**Fix.** `read_first_line` (`base/first_line.h`) is the one reader, for `vp run`, a resumed job and `vsh`. It strips a carriage return first, and gives `vsh` a script only if the line is missing or has nothing but options. All else goes to `execve`.

**Test.** `script-for-env-s-sh-with-windows-line-ends-is-refused`.
