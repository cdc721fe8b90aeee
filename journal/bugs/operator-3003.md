# operator-3003: the history is written into a bare mount point

If `history` names a mount of its own and that is late, attempts are written to the bare mount point, and lost from the history.

**Found by** an independent test of the operator's tools.

**Cause.** The mend of operator-2209 guards only a history inside `scratch` (`daemon/services.cc:17`). `annals/writer.cc` takes any folder at that path.

**Not tried.** A bare mount point is an empty folder, as is a history that is new or has been cleared, so the scribe cannot refuse it. It would have to keep what it writes to an empty folder, watch for that path to name another, and write it all again.

**Open.** The case `history-is-kept-while-its-own-mount-is-late` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
