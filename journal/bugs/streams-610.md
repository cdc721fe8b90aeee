# streams-610: a permit on trust can miss a stalled keeper

This is what [streams-600](streams-600.md) left. **Found by** reading, and staged.

**Cause.** After a change of coordinators, a log's new registrar must hear from every node. A client does not wait more than 1 s for that, since beside a machine with no data path it would wait for ever. Its job fails if a keeper is then named, but may have ended by then.

**A partial fix.** At first a silent registrar was trusted too: `client-appends-to-a-kept-log-while-a-coordinator-is-paused`. The client now waits 11 s for that one, by when it has answered or been replaced, unless only its data is cut off.

**Still open.** The case is `client-appends-to-a-log-whose-keeper-pauses-as-a-coordinator-dies`.

A user sees: if a log's keeper stalls just as a coordinator dies, or a coordinator's heartbeats pass but its data does not, lines that a short `vp run` appends to that log itself can be lost, with status 0.
