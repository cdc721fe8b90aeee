# streams-115: the reader of an empty pipe was killed if it moved after the pipe's home had died

In seed 630101 of the promise check, the reader of `dry_pipe-2868` was moved after its pipe's node had died, and before the view had settled. It was killed for lost input (P110).
Only a home gives assurances, so the reader's new node had none, and the arbiter gives a pipe up if any node that claims its read end is not assured.

**Found by** [the promise check](../promise-runs.md).

Now a node that has never had an answer on that end claims as an assured one does, since it has read nothing. It cannot make the pipe again: that still takes a node with a real assurance, such as the one that the reader left,
and no such node exists while the pipe is exposed. If the home had served a read of the newcomer's and the answer was lost, the heir's assurance lists that read as served, and its repetition still kills the reader.

The case is `reader-of-an-empty-pipe-moves-while-its-writers-node-is-silent`. It has the seed's order of events, but that run's history cannot rule out [streams-117](streams-117.md). There is no cost.
