# membership-11: a failed `vp count` overwrote a later, successful one

**How it showed.** A count was set to 2, and became 500 when a node that had been cut off came back. `vp balance` and `vp cluster revoke` use the same path.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A node repeated a wish until a view showed it, for ever, and coordinators granted it whenever it came.

**Fix.** A wish names the view in which it was made, and the charter the view that last set each key. A wish is void once its key has been set since, and ends 2 s after its command last asked (`SettingWishes`).
A command that sets the value already in force writes it again, so that it too voids what is on its way.

**Tests.** `count-is-not-put-back-by-a-node-that-returns`; `ASettingThatWasHeldUpDoesNotUndoALaterOne`, `ASettingEndsWithItsCall`.

**Cost.** Setting a count or the balancer to its present value makes a view, and needs etcd. The charter's format changed.
