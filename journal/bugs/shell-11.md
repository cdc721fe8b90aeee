# shell-11: no program started once the working folder was removed

The shell kept its directory as a path. [shell-1](shell-1.md) has the fix and its cost.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `programs-start-after-the-working-folder-is-removed`.
