# operator-4500: a parent that is off a draining node cannot go to what its child leaves there

The job fails aloud, though the drain waited for the child.

**Found by** reading, during the mend of [operator-3011](operator-3011.md).

**Cause.** A draining node takes nobody. A parent stays only if it is on that node, the child has made its thing before the drain looks, and the drain has no deadline. The same holds for the users of a port or FIFO that is made later.

**Open.** The case `drain-lets-a-script-have-a-picture-that-is-begun-later` asks for the right result, and is expected to fail.
