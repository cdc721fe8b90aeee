# clients-1200: an operator's command was carried out again after later ones

A workstation lost its link to one node, and its command finished through another. When the link returned, an old `vp drain --deadline` killed new work, an old `vp undrain` opened a node that was safe to stop, and a count went back from 2 to 100.

**Found by** an independent test of the clients.

**Cause.** The first copy stays in the old socket, and the kernel delivers it even after `vp` has exited. These requests were harmless to repeat at once, but nothing ordered them against later ones.

**Fix.** Each command gets its place in the order before it is first given.
- A drain or undrain takes a turn from the node concerned, which refuses an order once a later turn has done the opposite, or once it has restarted. So `vp drain --wait` no longer undoes another operator's `vp undrain` either.
- `vp count`, `vp share` and `vp balance` name the view of their last reply. The coordinators already drop a wish whose key has been set since the view that it names; that view used to be the one in which the request arrived.

**Test.** `finished-drain-kills-no-work-that-comes-after-the-undrain`, `node-that-was-safe-to-stop-is-not-opened-by-an-earlier-undrain`, `count-is-not-undone-by-an-earlier-command` and `waiting-drain-does-not-undo-an-undrain`.

**Cost.** One more round trip for each, and one more poll of 40 ms for a setting. Four client requests and the two messages of a drain have new fields.

**Rejected.** Resetting the old socket does not recall what a paused node has already received. Waiting for the silent node's verdict never ends if only the workstation's link to it is down.
