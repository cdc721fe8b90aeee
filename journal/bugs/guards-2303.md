# guards-2303: `vp resume` gave back an operator's priority

A former operator rewrote the script of an old job of priority 100, and resumed it.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** Settings passed to every next attempt unchecked.

**Fix.** If the job's user was an operator and is one no longer, a resumed job's priority is at most 0. A priority that an operator gave to somebody else's job still passes on.

**Test.** `resume-gives-back-no-priority-that-its-user-may-no-longer-set`.

**Cost.** The record does not say who set a priority. So an operator who wants a former operator's job raised must do that after it is resumed.
