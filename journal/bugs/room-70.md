# room-70: a move took an inner need off its kind of node

`need -t gpu render` ran inside a need that had asked for no tag, on a node that had the tag. `vp migrate` then took it to a node without, and so could a drain or the matcher.

**Found by** whom, or how, was not recorded.

An inner need's tags were checked once and forgotten. They now pass to its descendants, and the whole need moves only to a node that has the tags of all its processes.
An inner need with a tag of its own lets a move that is under way end first, as one with a count does.

The case is `inner-need-keeps-its-kind-of-node-through-a-drain`. Such a need has fewer nodes to go to. The messages of room, and a tenant's record, have one more field.
