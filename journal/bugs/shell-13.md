# shell-13: `test -r`, `-w` and `-x` on `/dev/fd/N` were not about the script's descriptors

Those tests asked about `/dev/null` whatever the number, and `/dev/fd/*` listed the agent's descriptors. Both now use the shell's own table.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `test-sees-the-scripts-own-descriptors`.
