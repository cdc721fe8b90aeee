# keeper-9304: a kept frame writes into a bare mount point, or takes a local place for empty

**Found by** an independent test of kept frames. After a declared folder was unmounted, the picture went to the machine's own disk. Away from home, an optional file in a local place was missed. Both gave 0.

**Cause.** Those guards are in the agents' walk, which a kept frame did not have.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md), and makes that walk. A bare folder ends the frame aloud. One that reaches a local place starts afresh elsewhere. It tries machines in turn, and does not go straight home, so on a farm of over 16 it may fail aloud.

**Tests.** `kept-frame-writes-no-picture-into-a-bare-mount-point`, `kept-frame-does-not-take-a-local-place-for-empty`.
