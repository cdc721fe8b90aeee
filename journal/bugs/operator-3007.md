# operator-3007: `vp run make` runs another user's file of that name

In a folder that others may add to, `vp run make` runs another user's file named `make`, with the caller's rights.

**Found by** an independent test of the operator's tools.

**Cause.** `cli/run.cc:80` prefers any regular file in the directory to `PATH`, whoever owns it, and with no run bit.

**Open.** The case `strangers-file-is-not-run-in-place-of-a-command` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
