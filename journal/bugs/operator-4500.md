# operator-4500: a parent that is off a draining node cannot go to what its child leaves there

The job fails aloud, though the drain waited for the child.

**Found by** reading, during the mend of [operator-3011](operator-3011.md).

**Cause.** A draining node takes nobody. A parent stays only if it is on that node, the child has made its thing before the drain looks, and the drain has no deadline. The same holds for the users of a port or FIFO that is made later.

**Fix.** [A draining node is closed, and sealed only once it is empty](../closed-and-sealed.md). A job that has written in a local place keeps it from being sealed, and its script is let back in. A port that is opened later is a limit of localhost, which the manual states.

**Test.** `drain-lets-a-script-have-a-picture-that-is-begun-later`.
