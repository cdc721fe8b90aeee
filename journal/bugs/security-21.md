# security-21: a huge local path held the daemon (also limits-8)

A command with 60 MB of paths in `/tmp` made turns of over 3 s, and could get the node declared dead.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Cause.** Arguments were searched for ties before their size was checked, with four pattern matches for each name in a path.

**Fix.** Only the first 6 MiB are searched, since Linux starts no program with more. Words longer than a path can be are skipped, a name is matched only if it
begins as the pattern does, and the work counts toward the shell's slice.

**Shown by** `command-with-a-huge-local-path-holds-up-no-other-job`, `command-with-deep-local-paths-kills-no-node`.

**Cost.** None.
