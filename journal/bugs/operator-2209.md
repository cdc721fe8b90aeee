# operator-2209: a coordinator without `scratch` wrote the history to its own disk

While the scribe's machine lacked the mount, every attempt of the farm was lost from the history.

**Found by** an independent test of the operator's tools.

**Cause.** Any coordinator could be the scribe, and it made `history` in the bare mount point.

**Fix.** One whose `scratch` keeps it from work is the last choice. A scribe whose `scratch` is not that of the working nodes writes nothing in it: the attempts are held as for a stalled server, and the commands say why.

**Test.** `history-is-kept-while-a-coordinator-has-not-mounted-scratch`.

**Cost.** None.
