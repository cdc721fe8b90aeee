# moves-9: settings were dropped in silence

A move or a placement lost the I/O priority, personality, `oom_score_adj`, `coredump_filter`, a thread's own niceness, the memory policy, the refusal of huge pages, keyrings, and several settings of `prctl`.

**Found by** an independent review of version 0.2.0 (f0d7619).

The first seven now go along, except that a program with a memory policy of its own is not placed. The calls that set the others are trapped, and *pin* the process to its node for as long as it has the setting (`src/native/trace/pins.h`). `vp ps` says why.

Tests: `settings-of-a-program-survive-a-move`, `settings-go-along-with-a-program`, in which the moves must succeed, and `placement-gives-back-no-group-and-drops-no-setting`. Of the pins, only a key, Landlock and `MCL_FUTURE` have tests.

`mbind` and `pkey_mprotect` pin a program too: `memory-keeps-its-policy-through-a-move`. Protection keys that have only been allocated, as Node.js does at its start, are allocated again for the copy. The machines that we test on have no keys, so that has never run.
