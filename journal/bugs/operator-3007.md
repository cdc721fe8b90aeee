# operator-3007: `vp run make` runs another user's file of that name

In a folder that others may add to, `vp run make` runs another user's file named `make`, with the caller's rights.

**Found by** an independent test of the operator's tools.

**Cause.** `cli/run.cc:80` prefers any regular file in the directory to `PATH`, whoever owns it, and with no run bit.

**Mended.** A file that is neither the caller's nor root's hides no program on `PATH`. A colleague's script of any other name still runs, as under `sh NAME`.

**Test.** `strangers-file-is-not-run-in-place-of-a-command`.
