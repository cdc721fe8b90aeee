# security-24: a refusal printed a user's escape sequences on the operator's terminal

`vp` printed the reason raw. [shell-21](shell-21.md) has the fix, which costs nothing.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `refused-move-prints-no-control-characters`.
