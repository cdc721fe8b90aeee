# night-1008: a helper waited for the licence that it held

Found by an independent test of the night's work. A helper that had left its session ran `need -r nuke=1`, and hung with every other job that wanted one.

**Cause.** It left the hold to ask anew, but its parent, which waited for it, kept that.

**Fix.** It takes the count from the hold, as an inner need does. It has no cores of its own then.

**Tests.** `helper-does-not-wait-for-the-licence-that-it-holds`.
