# shell-21: another user's control codes reached the operator's terminal

Also security-24.

**Found by** an independent review of version 0.2.0 (f0d7619).

Listings replaced only seven-bit control codes, and complaints replaced none. `printable` now replaces eight-bit codes and malformed UTF-8 too, and
every complaint of `vp` goes through it, line by line.

Tests: `listing-prints-no-eight-bit-control-codes` and `refused-move-prints-no-control-characters`.
