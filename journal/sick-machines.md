# Sick machines, and retries elsewhere

## The problem

A machine that fails frames at once is always the one with free room. On the rig, one machine of six with a missing mount failed 110 frames of 120 in 3 s, and a loop of four tries round each frame lost as many.
The bound that we wanted is the machine's cores plus three frames, with no option given. But a shot whose frames all fail must still end, and must close nothing to others.

## The options

These were reasoned through, and only the last was built.

| | Why not |
|---|---|
| Close the machine to everybody | One broken shot would close the farm |
| Have the node refuse the job's grants | It cannot know whether any other machine does better, so a shot that fails everywhere would wait for ever |
| Tell the waiting node, as for an unlike machine | The matcher refills the room before that news has gone round, and a job may wait on many nodes |
| Close it only once another machine has had a success | Frames take hours, and failures milliseconds. The whole shot would be gone first |
| Close it unless most machines are sick | With two bad machines of three and one frame at a time, the good one is never tried |
| Try it again after a while | Each trial costs a frame, so no bound would hold |
| **The matcher ranks machines for each demand** | Chosen |

Each node tells the matcher how each need ended, just before it releases the room. So the third failure's room is never refilled, and a machine costs at most its cores plus two frames.
Work passes over a node only while a node that suits it has fewer flaws: first sickness, then that the same need has failed there, then the loss of packets. Some node is always the best, so nothing waits for ever.

A machine that the job has not tried counts as better. Once most machines have failed the job, it counts only if it has room, is running the job's frames, or has had a success. Otherwise a broken shot would wait for hours behind a stranger's frame.
The price is that on a farm where most machines are bad and the rest are full of others' work, the bound does not hold.

Three bad frames in a row also close a sound machine to their job, until the others have failed as often. We accept that: it costs time, and the other mistake costs frames.

## What the simulator found

The matcher stores nothing, so each node keeps its own count and repeats it to a new one. With two nodes on the bad machine, the new matcher heard of two failures from one node, and moved running frames there 0.2 ms before it heard of the third from the other.
They succeeded, which cleared the record, and the shot lost 13 frames where 7 are allowed. A new matcher now gives a node nothing until its machine's other nodes have answered or are suspects.

## Streams, when the attempt's node is still alive

Retries used to follow only a node's death, so whatever a dead node had done to a stream was the attempt's doing. A failed attempt may have run on the node that opened its files, where a real program is lent the kernel's descriptor and nothing is counted.
`need --retry 2 --on fail frame >out` then left all three attempts' output in `out`, with status 0. To refuse such retries would have made them depend on where the frame happened to run.
So an attempt's programs are not lent the streams that may have to be put back, and use them as they would on any other node. A call that needs the real descriptor still gets it, and then there is no retry.
Loans of a pipe during an attempt are therefore to others, and do not count. While they did, `make -j` lost retries to the dead pipe that it gives all its recipes as stdin.

## Cost

Processor time of the whole simulator, once each, on a busy host. With 20 nodes, 400 frames took 0.02 s whether they all failed or not. With 400 nodes, 8,000 frames took 0.8 s if they succeeded and 1.8 s if they all failed,
since each sick node caused a search of the farm. With one search a round for each demand, both take 0.86 s.
