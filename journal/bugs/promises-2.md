# promises-2: a ticket that is fetched right after a reload can be of the old secret

SECURITY.md says that users can fetch new tickets after the second step of a change of the secret. In seed 520201 of `make faults-work` a healthy node turned such a ticket away after the third step, and `vp run` gave 75.

**Found by** a run of `make faults-work`.

By reading, `vp cluster reload` only sends SIGHUP, and a daemon reads its credentials off its loop. A ticket that is asked for in between is made from the old secret. That code is the same in 6dfbdea.

**Fix.** While a daemon reads its credentials it turns away, retryably, a client that has come for a ticket, which then tries again. That covers `systemctl reload` too, which a wait in `vp cluster reload` would not.

**Tests.** `ticket-fetched-right-after-a-reload-outlives-the-old-secret` races. `ticket-waits-for-a-reload-that-is-slow` does not.

**Cost.** No ticket can be fetched from a node while its credentials' file server stalls a reload.
