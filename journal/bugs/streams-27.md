# streams-27: a reader was killed for lost input though only the dead writer's bytes were lost

The end of any real program exposed all of its job's kernel pipes on the node.

**Found by** an independent review of version 0.2.0 (f0d7619).

A program that was started with no pipe of the cluster's, and its children, now expose none, unless a pipe that a real program made has since been given a home
there.

Test: the case `dead-writers-lines-end-in-an-end-of-file`. A test of kernel pipes that wanted a reader killed for its dead writer's own bytes now has a second writer.
It cost nothing. A program that has some other pipe still exposes them all, since it may have heard
through that of what was written.
