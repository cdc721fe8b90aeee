# clients-3016: vsh gives `/bin/sh SCRIPT` no default need

Found by an independent test of the clients.

A script that `vsh` runs as `/bin/sh SCRIPT` gets no default need, so it takes no room or licence.

**Cause.** Only the `under_job_need` of real programs looks at a shell's first argument. That of vsh does not.

**Fix.** Both ask `stands_for_its_script`, and then look for a need by the shell's first argument.

**Test.** `default-need-covers-a-script-that-vsh-gives-to-bin-sh`.
