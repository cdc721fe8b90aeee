# Moves of one process take turns

**The problem.** A request that found a move under way was sent back, and its asker tried again. Whichever request came first after the move won, and new requests, which
have not backed off yet, came first most often. With seed 268 of the streams' test of moves, a shell's own `migrate` lost for ever, and its job never ended.

**The options.** Only the last was built. The others were reasoned about.

- *Hold the requests at the source.* The process leaves that node, so the requests would have to travel with it, and their askers would have to learn which node's death loses them.
- *Oldest first, by a time in the request.* Nodes share no clock, and the source still has to know that an older request exists.
- *One request at a time from each node.* It gives no order among nodes, and a move of a process with room asks for a second move inside the first.
- *A line of return addresses that follows the process.* Requests are sent back as before, but only the first in line may begin. The line decides nothing but the order, so it may be lost.
  An asker that is dead, suspect or a second late loses its places. A move that nobody competes with costs no message more.

In a plain line, a process that moves itself several times under a flood would wait longer each time, since the line grows while it waits. So its own request goes second, behind the first in line.

**The price.** The first in line is not called, but comes when it next tries, which may be 64 ms and a few round trips later. A line has 1,000 places, and requests beyond those compete for a place in no order.

**Measured, in the simulator.** The test of seed 268 fails without the line, and passes with it, as do 300 seeds of the test that it came from. But that seed also passed when lines were only handed over and not obeyed,
so it depends on the luck of the schedule. A second test floods one process with moves on slow routes: without the line it fails at its second seed, and with it 100 seeds pass.

## Two limits that are no bugs

**Requests beyond the line's 1,000 places** (K49) have no order among themselves, but each place that comes free goes to one of them, and none is dropped. 4,500 moves of one process, asked for at once, all gave `ok` within 20 s.
Only a flood that for ever keeps more than 1,000 requests waiting for one process could starve one of its own. A line without a bound would let one user fill a node's memory.

**`vp migrate` can say `unknown`, with status 69** (K27), if it loses every node in the middle of a move. The process may or may not have moved, so each of `ok`, `gone`, `refused` and `retry` could be a wrong answer.
The four keep their meanings, and a script that knows only those sees a failure.
