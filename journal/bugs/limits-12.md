# limits-12: `vp kill` gave 75 for load alone

It gave up after 30 s by the clock. It now asks for the nodes' states at that point, and waits on if none is suspect. A `--timeout` that the user
gives is still by the clock.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

Test: `kill-of-a-busy-group-is-slow-but-does-not-fail`.

`vp ps` likewise gave 75 after 20 s. The deadline of a whole listing is now put off for as long as no node is suspect. That
holds for the daemon's own listings too. Test: `listing-over-a-slow-link-is-slow-but-does-not-fail`.
