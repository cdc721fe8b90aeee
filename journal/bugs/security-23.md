# security-23: replayed datagrams kept a dead node alive

**How it showed.** Somebody who had recorded a node's datagrams sent them again after its crash, and its processes were never reported dead.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Any `Join` with the incarnation's nonce broke its silence. There were three siblings. A repeat of the last heartbeat was granted again, which put off the vote. A new coordinator had seen none of the old heartbeats, and believed each in turn.
And an old `Join` admitted the dead node again.

**Fix.** A `Join` shows life only before the first heartbeat, and only if it is later than the last. A repeated heartbeat is refused after the tick in which it first came. A coordinator ignores heartbeats from views before its own first,
and joins from views before the sender's death.

**Tests.** `replayed-heartbeats-keep-no-dead-node-alive`; `ReplayedDatagramsNeitherKeepADeadNodeAliveNorBringItBack`.

**Cost.** `Join` carries its time.
