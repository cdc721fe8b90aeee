# room-11: frames started out of order once their script had moved

A script queued three frames, moved, and queued three more. They started as 4 5 6 1 2 3.

**Found by** an independent review of version 0.2.0 (f0d7619).

The order was that of the PIDs, which depend on the node that forked them.

Each process now has an order of birth, which is above that of its parent, of its elder siblings and of all that its node forked earlier. The queue goes by that.

The case is `frames-start-in-order-after-their-script-has-moved`.

It costs 16 bytes in the record of every process, which travels with it.
