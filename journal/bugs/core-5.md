# core-5: A subreaper never got the status of a descendant that ended around a node failure (also limits-3)

Three statuses went to nobody: that of a child whose parent's node had just crashed, that of a zombie whose parent was lost before
it waited (limits-3), and that of a child that was lost while its parent was ending.

**Found by** an independent review of version 0.2.0 (f0d7619).

A process with a subreaper above its parent now leaves a copy of its status there before it reports. The parent's `wait` returns
only once that deposit is withdrawn, so the two never both collect it. After a node failure the subreaper asks after each such
parent, and adopts the deposits of those that are gone. An ending parent hands over a child that it finds lost, and a subreaper
remembers its last 2,048 ended children so that it adopts none twice.

`subreaper-collects-a-child-that-ends-as-its-parent-is-lost`, `subreaper-hears-of-an-orphan-lost-as-its-parent-ends`,
`subreaper-gets-the-zombies-of-a-lost-parent` and `Subreaper.ACrashLosesOnlyTheStatusesOfThoseThatEndedThere` show it.

Below a subreaper, an exit and a wait each take one more round trip, and wait for the verdict if the subreaper's node is silent.
Other processes pay nothing. [core-62](core-62.md) has since changed how deposits are made.
