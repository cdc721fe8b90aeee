# shell-20: a shell held gigabytes that no limit counted

The cache of analyses kept up to 256 compiled commands alive, unweighed. It now holds them weakly, and is emptied when its own lists grow beyond 8,192
names.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `shell-is-held-to-its-memory-through-eval`.
