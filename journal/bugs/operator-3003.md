# operator-3003: the history is written into a bare mount point

If `history` names a mount of its own and that is late, attempts are written to the bare mount point, and lost from the history.

**Found by** an independent test of the operator's tools.

**Cause.** The mend of operator-2209 guards only a history inside `scratch` (`daemon/services.cc:17`). `annals/writer.cc` takes any folder at that path.

**Mended.** The history must be in a [declared folder](../shared-folders.md), and the scribe writes only while it has that. The test is `history-is-kept-while-its-own-mount-is-late`.
