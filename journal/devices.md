# Devices

With a tag and a farm-wide count, four GPU frames ran on one machine of two while the other idled, and no frame was told which GPU was its own.

| Who picks the device | Outcome |
|---|---|
| The matcher, from names in the view | Each of 4,000 nodes would hold every GPU's UUID, and a request to join would outgrow its datagram. A stale matcher could name one twice. Reasoned only |
| **The node. The view has only how many** | Chosen. As with cores, the node refuses what it does not have, so the rule needs no protocol and no model |

- **A need that asked for none gets an empty `CUDA_VISIBLE_DEVICES` on a node that has GPUs.** Otherwise a renderer that takes every GPU it finds would share one that a frame has "to itself".
- **A need that waits for a device keeps a node only against other needs for that kind.** Keeping it against all would idle the cores for as long as the other GPU's frame runs.
- **`vp cluster plan` numbers devices through each machine, and `vp cluster up` from 0 on each node,** since there a node stands for a machine.
- **GPUs go by the turns for cores,** and have none of their own as licences do. A user who fills the farm's cores is last for GPUs too.

No real GPU was tried. In `tests/faults/devices.py` a GPU is a file that each frame locks.
