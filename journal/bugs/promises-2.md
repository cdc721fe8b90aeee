# promises-2: a ticket that is fetched right after a reload can be of the old secret

SECURITY.md says that users can fetch new tickets after the second step of a change of the secret. In seed 520201 of `make faults-work` a healthy node turned such a ticket away after the third step, and `vp run` gave 75.

By reading, `vp cluster reload` only sends SIGHUP, and a daemon reads its credentials off its loop. A ticket that is asked for in between is made from the old secret. That code is the same in 6dfbdea.

**Still open.** No fix was attempted. The reload could wait until each node has loaded the step. The case `ticket-fetched-right-after-a-reload-outlives-the-old-secret` races:
it failed one run of two, and passed its one run on 6dfbdea. Its control, which waits a second after the reload, passed. `make faults-work` can fail in this way too.

A user sees: during a change of the secret, a ticket fetched within moments of the second step's reload stops working at the third step, and has to be fetched again.
