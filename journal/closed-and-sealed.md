# A draining node is closed, and then sealed

**The problem.** A draining node refused every process, even one that needed a database, a locked file or a socket there (files-455, files-460, operator-4500). So the drain held back whoever *might* need something later, and a file's home was sent to the caller in its place, with a wait of 20 s.

**The rule.** The node is *closed* first: it gets no placed work, but admits a move that is marked as going to a thing. It is *sealed* once it is empty.

## Options

| Option | Verdict |
|---|---|
| Put "sealed" in the view, and muster again after it | The review's form. It needs a stored field, a second view for each drain, and a round through the coordinators |
| **Let the node seal itself** | Chosen. Such a move always asks its destination twice, and an agreed arrival counts as work under way. So the node can seal in the turn in which it finds nothing, and no message can come between. Only placements do not ask, and the muster still covers those |
| Admit for ever | A process would only be lost with the node where it would otherwise fail. But `vp drain` has promised that stopping is harmless |

An earlier reading (files-460) rejected admitting, since "a drain's end rests on no process arriving after its muster". That holds only for placements.

A need goes too: the matcher books room on a closed node for a move with that mark, and for nothing else.

**Deleted.** The summoning of a file's home, with its search of programs' descriptors, and sockets and FIFOs as anchors.
**Kept.** A TCP port and a System V object draw nobody, so their maker still anchors its job.

**At a deadline** the node seals when the first SIGTERM is due. A file that cannot move no longer fails the drain (operator-3014). It is not destroyed either: it serves until the node stops, and is then lost as in a crash, which its holders hear of.
