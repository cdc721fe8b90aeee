# night-1002: a parked frame went on with a changed scene

Found by an independent test of the night's work. It did so if another `-i` named a folder with a broken link.

**Cause.** Stamps that could not be taken, before and after, compared as equal.

**Fix.** An error equals nothing. A broken link in a folder now has a stamp too.

**Tests.** `parked-frame-starts-afresh-though-its-input-folder-has-a-broken-link`.
