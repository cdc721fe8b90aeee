# clients-4104: `vp resume` runs a script with Windows line ends

Found by an independent test of the clients. **Open.**

`vp resume` runs a script with no `#!` that has been saved with Windows line ends, which `vp run` refuses. It can give 0 with its pictures under other names.

**Cause.** Only the client looks for a carriage return in such a script. `read_first_line` does not.

**Fix.** A later attempt's shell makes the client's check of the first line, and ends with the same advice.

**Test.** `resumed-script-with-windows-line-ends-is-refused`.
