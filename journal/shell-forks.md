# A child takes only the variables that it could read

**The problem.** Scripts write `worker & pids="$pids $!"`. Done plainly, each append copies the list, each child keeps its own version of it, and each
image carries it to another node. For 50,000 children and 10-digit PIDs, any one of the three is about 14 GB.

**Appending.** A long string is a prefix of a buffer that only grows. Whichever string reaches the buffer's end appends in place, however many children
share the front. The compiler turns `x="$x..."` into an append when the rest cannot change `x`. That settles copying and local memory.

**Sending.** Options:

1. Write the buffer once for each batch of images. Built, and it is the fallback. It is still quadratic, divided by the size of a batch.
2. Remember what each node has, and send only the new tail. Always right, but it needs a protocol for forgetting, which means housekeeping
   messages to nodes that should sleep, and every node still gets the whole list. Not built.
3. Fetch a variable when it is read. The child would then depend on its parent's node staying alive. Not built.
4. Do not give the child what it cannot read. The compiler notes the names, commands and trap actions that each stretch of code mentions. At a fork we close
   that over the current functions, and cache the result until one is redefined. Built.

In the simulator, with 8 nodes and random placement, all messages counted (`launch_test.cc`; `eval worker` defeats the analysis):

| Bytes sent for each child | 1,000 children | 16,000 children |
|---|---|---|
| `worker &` (4) | 176 | 176 |
| `eval worker &` (1) | 363 | 483 |

With 8 nodes batches are large, which flatters 1. With smaller batches it is worse in proportion.

The analysis must err towards too much, and the hard part was listing the ways to read a variable without naming it: `eval`, `.`, `set`, `export "$name"`,
a computed command or trap, an alias in a trap, `PS4`, and `$(($n))`, whose text may be any name. The last is too common to give up on, so such a child keeps all
short values, and gets a non-number in place of each long one, which fails in the same way. `"$@" &` is common too, so there the name is looked up at the fork.
Each way has a script in `processes.cases` or `options.cases`.

**The environment and code** go once for each batch, and a node keeps one copy of each by hash. We did not build "once for each node", for the reason in 2.

**Results.** `make bench-shell`, on a very busy shared machine:

| | |
|---|---|
| Fork, exit and wait | 2.6 µs, against dash's 194 µs |
| Fork, append, exit, wait and hash, for each of 12,500 / 25,000 / 50,000 / 100,000 children | 4.1 / 4.3 / 4.3 / 4.3 µs |
| A sleeping worker of `shot.sh`, with the core's records and its parent's | 1,096 bytes |

Most workers end in `exec sleep`, which swaps the shell for a timer and a descriptor table. A shell that only waits for a child gives its expansion buffers back to the node.

**Reaping.** Leaving ended children as zombies until `wait` would have spared the shell a table of statuses. But `while kill -0 $!; do sleep 1; done` would never end,
since a zombie can be signalled, and `while :; do x & done` would fill the job. So the shell reaps whenever it runs, as others do, and keeps the statuses itself.

**A wrong guess.** We assumed that `( cmd ) >log &` could fork twice with nobody the wiser. But `$!` was then a middleman: `kill $!` missed, and a node failure was
reported as `exited`. It now forks once.
