# security-14: making and removing many files in /tmp, then forking, killed the node

30,000 removed files and 2,000 children made one turn last 15 s.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The shared table was copied and pruned for each asker.

**Fix.** It is pruned once, and all who shared it share the result.

**Shown by** `frames-after-many-removed-files-kill-no-node`.

**Cost.** None.
