# ledger-800: a full etcd hung the farm, and only the daemons' logs said why

With etcd at its quota, `vp run` hung without a word, and finished jobs stayed "running".

**Found by** a test on Debian 12 with the quota lowered.

**Refused aloud.** The first coordinator tells every node when etcd refuses a write for lack of space. `vp run` then fails with that reason, clients that are waiting are told, and `vp jobs` names it.
Nothing is lost: the write is repeated until an operator has made room, as docs/operations.md says. The case is `full-store-is-named`.
We do not defragment or disarm the alarm by ourselves, since the etcd may be the operator's own, and shared.
