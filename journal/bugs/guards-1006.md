# guards-1006: JSON listings printed eight-bit control codes

`vp jobs --json` printed U+009B in another user's job's name, which a terminal obeys.

**Found by** an independent test of the guards.

**Cause.** The JSON library escapes only what JSON requires.

**Fix.** Listings and the history's lines escape U+007F to U+009F too. Other characters stay as they are, so that a name can be found with `grep`.

**Test.** `json-listing-prints-no-eight-bit-control-codes`.
