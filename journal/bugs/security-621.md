# security-621: `vp trace` overwrote a file through a link

A user who left a link named `vp-trace.json` in a shared folder had any file of root's overwritten, with status 0.

**Found by** an independent test of the operator's tools.

**Cause.** The usual name was opened as `>` would. It is security-7 for another name.

**Fix.** The usual name is removed, and made anew with `O_EXCL`. A file that is named with `--output` is opened as before.

**Test.** `trace-destroys-no-file-through-a-link`.
