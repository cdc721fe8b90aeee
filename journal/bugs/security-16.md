# security-16: surveys of leftovers exhausted the daemon

Thirty children each left 30,000 links in a deep folder.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Tables had no bound in bytes, and their copies and surveys were charged to nobody.

**Fix.** A table holds 32 MiB at most, and one survey 16 MiB of paths. Both are charged to the user while they are brought. If the account is full, the things
stay, and the job fails with that reason.

**Shown by** `many-leftovers-with-long-paths-kill-no-node`.

**Cost.** Beyond those bounds a tree is named, and not brought.
