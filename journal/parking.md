# Parking: setting a frame aside, and going on with it elsewhere

**The problem.** An eviction keeps a frame's work only if its renderer writes checkpoints, and Blender does not. A move keeps it, but needs room at once, and a farm that is reclaiming machines has none.

## The design

A parked program is a stand-in that no agent knows of. It has its image and its streams, and its pages are in a file, the *tape*. So it moves like a queued `need`, by the move that we had already, and one place for each process is that move's promise.
The core only declines to run it.

1. `Parker` freezes all of a need's processes where they are. Their agents write and sync the tapes. Any failure so far thaws them.
2. In one step the real processes are dropped, and the room is freed.
3. In `ParkingLot` the first process joins the queue and follows its parent. It fetches the others to wherever it is.
4. With room, all are restored, and only then does any run. A copy that is refused has done nothing, so the same tape serves the next machine.

Nothing runs after its image was taken. That is what makes this exact, where [a retry from a periodic image](eviction.md) was not.

| Rejected | Why |
|---|---|
| Record what a move's destination hears. This was the prototype | The memory crosses the network twice, and some node must have room for a whole copy |
| Move each process straight into a file, one at a time | The others run on meanwhile, and a refusal of the last would have to restore the first |
| Keep a hold with no cores, and let `Mover` move it | The matcher would book parked needs, and have to give a hold its cores and licences back |
| Put the whole image in the tape | The daemon would hold less. But streams and unanswered calls must stay with it anyway, and the digest must not lie beside what it checks |
| Leave the process on its old node | That is the node that is about to go |
| Let the rest go on when one process has been killed or lost | A wrapper that passes over its child's death gives 0 with no picture |
| Park as soon as a drain has a deadline | With an hour's notice, most frames would have finished |

## What the prototype had shown

It parked Blender in 98 MiB with the same pixels, and three things broke. SIGTERM waited for the resume, so the image now says which signals are fatal. A replaced library left no source to go back to, so a need is parked only if it could also be run again, or would otherwise be killed.
An input that was rewritten meanwhile was read half in each version, so the tape notes the size and time of each open file, and `need` compares the files of `-i`.

## What we got wrong

The simulator's tests passed at once, and real programs did not, since only managed processes run there. The node to which a parked program moved began to restore it, and the threads' unanswered calls were left behind.
Both times every frame started afresh with the right picture, so only a test that asks for the *first* attempt could see it.

`ParkingUnderFaults` parks pipelines among moves, drains and faults. After some hundreds of seeds it had a frame start afresh with no fault at all. A move had been cut short when its destination began to drain too, and we did not park a need that was on two nodes.
To let the rest into a draining node would break what a drain promises. So the holder's node now asks the other to park its part. It then passed 2,100 new seeds.

## Limits

- A tape is written by one thread while the program is frozen. 100 frames of 16 GiB would take 23 minutes at 10 Gbit/s.
- A parked frame dies with its script's machine. Its tape could be played only under a new PID.
- A file that a shell redirected for it is a stream, and is not compared unless `-i` names it.
