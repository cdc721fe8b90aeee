# clients-6119: vp attach goes on after its reader has gone

Found by an independent test of the clients. **Open.**

`vp attach J | head` does not return until a detached job has ended, though that goes on writing.

**Cause.** `OutputFile::copy_from` (`src/cli/output_file.cc:137`) takes `EPIPE` for success. `vp logs` dies of SIGPIPE there, but `vp attach` does not.

**Test.** `attach-ends-when-its-reader-has-gone`.
