# keeper-9303: a kept frame's late writes land below an export that nobody mounted by hand

**Found by** an independent test of kept frames. On NFS 4, a frame wrote into a file system that the server exports inside another. After a cut its bytes spoilt the retry's picture.

**Cause.** All the frame's mounts were slaves, so the mount that the kernel made as it crossed never reached the machine's namespace, where the warden looks.

**Fix.** Only its `/proc` is a slave now, as for an agent.

**Not shown to its end.** In one run on real NFS, the machine listed the mount, discarded after the cut, and joined again. But the case failed. Once the mount is seen, the farm takes no work until it is declared, so the retry waited, and no picture could be judged. The discard also took 150 s, which is longer than the case waits, and we do not know why. The case should declare the mount once the frame has crossed into it.

**Tests.** `late-writes-of-a-kept-frame-below-an-export` in `tests/debian`.
