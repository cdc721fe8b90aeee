# programs-3604: a later trap runs before the first command of an earlier one

Found by an independent test of the mends to real programs.

In `vsh`, a trap that begins with `exec` is overtaken by a later signal's, and is lost if that one executes too. A trap that begins by removing itself runs twice.

**Cause.** `give_way_to_traps` (`shell/run/traps.cc:108`) starts the later trap before that command, even for a signal whose default action is harmless.

**Test.** `trap-that-executes-is-not-lost-to-a-later-signals-trap`, `one-shot-trap-runs-once-though-two-signals-wait`.

**Fix.** A trap gives way only to a signal that would otherwise kill the script.
