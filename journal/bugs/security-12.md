# security-12: subshells that each copied a long value exhausted the daemon

A shell over its user's limit was only marked, and let go of its memory in its next slice, after all its relatives had grown too. It now fails in the
slice that weighed it.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `subshells-that-each-copy-a-long-value-kill-no-node`.
