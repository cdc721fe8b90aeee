# clients-6900: a CRLF script for sh -c is no longer refused

Found by an independent test of the fixes for clients-6110.

A shell script with Windows line ends is not refused if its first line is `#!/usr/bin/env -S sh -c ...`. It can give 0 with its pictures under other names.

**Cause.** A regression from the fix for clients-6110. `is_shell_script_from_windows` (`src/base/first_line.h:125`) asks `is_shell_script`, which now says no to `-c`, and `has_windows_first_line` passes over `-S`.

**Fix.** The check for line ends asks only whether the first line names a shell.

**Test.** `script-for-sh-c-with-windows-line-ends-is-refused`.
