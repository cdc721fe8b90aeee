# terminal-13: A background write passed TOSTOP

A node that had heard that TOSTOP was off let its shells write to the terminal behind for 50 ms, and nothing recalled that grant.

**Found by** an independent review of version 0.2.0 (f0d7619).

The grant is deleted.

`tostop-stops-a-background-write-at-once` shows it.

Under job control, each write of vsh to the terminal waits for a round trip. `Credit` has lost a field.
