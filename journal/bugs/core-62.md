# core-62: a subreaper does not hear of a process that is lost together with its parent

A worker and its parent are on one node, which crashes. The subreaper above them collects the parent, and is then told that it has no children.
On Linux it would collect both. The case is `subreaper-hears-of-a-worker-lost-with-its-parent`.

Only the parent has a record of a living child, and here that dies with the child. The deposits of [core-5](core-5.md) are made at an exit, so there is none.

**Still open.** Every fork below a subreaper would have to be recorded with it before the child runs, and each change of group after that. That has not been tried.

A user sees: a subreaper gets no status for a descendant that node failure killed together with its parent, though `vp run` says that processes were killed.
