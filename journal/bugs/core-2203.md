# core-2203: needs that `-o` refused for their stdout were in no count

`vp jobs` said `failed 0`, and `vp failures` listed nothing.

**Found by** an independent test of the core.

**Cause.** A need that failed before it had asked for room left no record.

**Fix.** These now leave one, as a need does that no node could meet.

**Not mended.** One with a wrong option, or refused for its stdin, never becomes a need, and is still not counted.

**Test.** `needs-that-make-no-output-count-as-failed`.
