# outside-1004: a node whose clock was two days behind could not join

Found by an independent test of what 0.3.0 assumes of its surroundings.

It refused etcd's certificate as not yet valid.

**Cause.** The certificate held from a day before it was made, for ten years.

**Fix.** It holds from 1969, with no end. `vp cluster rekey` is what ends one. A farm that was planned earlier keeps its certificate until then.

**Tests.** `node-whose-clock-is-two-days-behind-rejoins`.

**Cost.** A certificate no longer lapses after ten years.
