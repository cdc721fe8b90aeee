# keeper-9317: a kept frame holds its licence on a forgotten machine

**Found by** an independent test of the guards between users. The job was killed and its dead machine forgotten, but the licence stayed booked for the frame's whole `--keep`.

**Cause.** A vigil's lien ended only with its time.

**Fix.** It ends when the machine is forgotten. The frame is still awaited, since a forgotten daemon may return, and is then checked against the totals. Our first form gave the frame up too, which an older test caught.

**Tests.** `killed-jobs-kept-frame-holds-no-licence-on-a-forgotten-machine`.
