# shell-2: a `vsh` that started in a removed folder worked in `/`

The shell kept its directory as a path. [shell-1](shell-1.md) has the fix and its cost.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `shell-in-a-removed-folder-does-not-work-in-the-root`.
