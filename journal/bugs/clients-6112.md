# clients-6112: a piped script with Windows line ends is not refused

Found by an independent test of the clients.

A script with Windows line ends is not refused if it comes through a pipe, or if its first line has over 255 bytes. It can give 0 with its pictures under other names.

**Cause.** `invocation_of` (`src/cli/run.cc`) returns a piped script before it looks for a carriage return, and looks only at 256 bytes of a file.

**Fix.** `vp run` looks at a piped script too, and at the whole of a first line. The second form has the case `script-with-a-long-first-line-and-windows-line-ends-is-refused`.

**Test.** `piped-script-with-windows-line-ends-is-refused`.
