# fixes-10104: two failures beside two slow machines were reported after 30 s

**Found by** an independent test of the fixes.

**How it showed.** Two of eight machines were 0.7 s away. Two others failed together, and were reported after 30 s, not 10.

**Cause.** A new brake held back verdicts on over an eighth of the farm whenever a sixteenth was late.

**Fix.** That holds only for nodes that were late themselves, or if most of the others are.

**Test.** `crashes-are-reported-in-time-beside-two-slow-machines`.
