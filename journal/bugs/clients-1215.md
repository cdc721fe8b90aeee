# clients-1215: the page closed a node again after Undrain was pressed

If Undrain was pressed in `vp web` while a drain still waited, the node was soon closed again.

**Found by** an independent test of the clients.

**Cause.** The first button's loop went on giving its order.

**Fix.** The page follows only the last press, and repeats an order under its first turn ([clients-1200](clients-1200.md)), so it undoes no other operator's either. It says "Safe to stop" only beside a node that is still closed.

**Test.** `undrain-button-opens-a-node-whose-drain-still-waits`.
