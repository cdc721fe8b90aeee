# night-3404: outputs are stamped on a machine that lacks their mount

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it.

An evicted or lost frame began afresh if its script's machine lacked the mount of its `-o`.

**Cause.** What an attempt leaves was stamped beside its `need`, where the file is missing. The next attempt compared that with what its own machine sees.

**Fix.** If an output is missing there, the attempt's node takes the stamps (`streams/holder/far_stamps.h`). If that node has failed, one that has the mount does. It only looks, and the `need` records its answer, so an answer that comes late changes nothing. Without an answer in 3 s the frame begins afresh, as before.

**Cost.** Two new messages. After an attempt on another node, the outputs are walked once more, and there is a round trip if one is missing.

**A chance failure.** The case of the lost frame failed in 2 of 120 loaded runs. A traced build showed that the farm's list of mounts named no holder at all. We take it that the failed node had kept that list, and had died before it listed a mount that was under a second old. The `need` now waits up to 2 s for the new keeper's list. Our first guess was that only a known holder had dropped out of the list. It waits for that too, but that alone did not end the failures.

**Not mended.** A parked attempt is still stamped beside its `need`, because that is where it is asked whether it may go on. If it cannot go on, it loses its checkpoint too. So does a frame whose node has failed, if only a link leads to the missing mount. Both are known by reading.

**Tests.** `frame-resumes-on-a-mount-that-its-scripts-machine-lacks` and `lost-frame-resumes-on-a-mount-that-its-scripts-machine-lacks`.
