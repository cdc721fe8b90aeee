# keeper-9303: a kept frame's late writes land below an export that nobody mounted by hand

**Found by** an independent test of kept frames. On NFS 4, a frame wrote into a file system that the server exports inside another. After a cut its bytes spoilt the retry's picture.

**Cause.** All the frame's mounts were slaves, so the mount that the kernel made as it crossed never reached the machine's namespace, where the warden looks.

**Fix.** Only its `/proc` is a slave now, as for an agent.

**Tests.** `late-writes-of-a-kept-frame-below-an-export` in `tests/debian`.
