# core-1303: a farm that started on bare mount points had one coordinator

Found by an independent test of the fix for [operator-1001](operator-1001.md), which caused it.

**Cause.** A node that took no work got no seat, so the one working node's crash froze the rest.

**Fix.** A node that is kept from work only by its scratch may have a seat.

**Test.** `farm-outlives-one-crash-before-its-scratch-is-mounted`.
