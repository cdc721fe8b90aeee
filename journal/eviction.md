# Ending a need: timeouts, eviction, deadlines and what a frame leaves

## The problem

A machine that was reclaimed from a full farm lost its frames after 30 s, with no signal that they could catch. A hung frame held its room for ever, and so did a finished one that had left a daemon.
Renderers that save a checkpoint on a signal often exit with 0, so their status cannot be believed.

## One way to end a need

Each process of a need carries a `Lease`: its terms, the time that is left, and its *fate* once it has been told to end. `Leases::end` sets the fate, signals, and kills after the grace.
The core asks for the status of a dying tenant, and gets the fate in place of its own. Its exit is reported only when the rest have gone. A timeout, a death for memory, an eviction and a deadline all use that.
`need --retry` sees only a status, and queues the next attempt in its old place. Whatever else is to make room need only call `Evictions::evict`.

| Rejected | Why |
|---|---|
| A supervising process inside each need | It changes every frame's parent, and doubles the processes |
| The timer in `need --retry`, beside the script | It sees neither stops nor descendants, and every timed need would need one |
| The time in the matcher's booking | That is rebuilt by each new matcher, and knows nothing of inner needs |
| Tell `need --retry` by a message that its attempt was evicted | The exit could overtake it, and count as a success |
| Signal only the command's first process | A wrapper dies of the signal, and its renderer never hears |
| SIGSTOP in place of eviction | Tried: it frees nothing. Default needs hold a full node's memory, and licence heartbeats stop |
| Retry from a periodic image | Tried: programs that had run on after their image appended twice, and Python was told 0 for a child that gave 3, all with status 0 |
| Evict as soon as a move is refused | Meanwhile the frame may finish, or room may come free |

An earlier trial with POV-Ray's own checkpoints gave identical pixels after a retry, and traced for 0.54 of the full time. With the scene edited in between, it gave status 0 and a picture of neither scene. That is why `VP_RESUME` depends on the inputs.

## What the simulator found

- Time was first counted on one clock tick for each node, of 100 ms. Each move lost part of a tick, and 16 moves made a timeout of 10 s last 10.9 s. Each hold now has its own count, and the tick is 10 ms during a move.
- An attempt that failed in the middle of a move asked the other node whether anything was left, heard that nothing was, and asked again for ever.
- 1,000 inner needs with timeouts took 2.05 s of processor time in 10 s, since each searched all the processes. One pass takes 0.07 s, against 0.01 s with no timeouts.

`EndingsUnderFaults` has frames that fail, hang, exit with 0 at any signal and leave helpers, under faults, moves and deadlines. It checks after every event that no two attempts of a frame are alive, and at the end that every frame was made.
It passed 2,400 seeds. It fails at once if the fate does not replace the status, or if a failed attempt's exit does not wait for what it has left.

## What a finished frame leaves

Helpers that have left the command's session keep no cores or memory. If the need has counted things, its hold stays with nothing else in it, so that moves and a new matcher carry the counts as they do any others.
All of a need's helpers change at once, when nothing is left in the session. Until then the room is held anyway.

## Transient nodes, and drains that last

A transient node is not *open*, which is what placement, streams, trackers and seats already ask. Only the matcher asks the wider question, whether it takes needs.
A drain's reason is in the node's record in the charter, which the next incarnation inherits. A file on the node would not outlast an empty disk, and the farm's settings have only 500 bytes.

## A stop must be no worse than a crash

At first a deadline's SIGTERM ended a tied script with 143. Its `--retry` job was then not run again, though it would have been after a power cut. Such a first process still gets the signal, but counts as lost with its node however it ends.
Any other process outside a need may answer SIGTERM with 0, so its job cannot give 0. A need cannot, since its status is 143.
