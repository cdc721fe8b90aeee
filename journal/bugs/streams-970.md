# streams-970: a write waits for ever although a poll has shown room

Python's `communicate` polls a child's stdin, and then makes a blocking write of `PIPE_BUF` bytes. On Linux that cannot wait, if the pipe has no other writer.
Here the poll went straight to the pipe's home, ahead of up to 1 MiB that the same program had written behind. An intake could also give 2 MiB back after the poll.
The write then waited for room, the child waited for its own output to be read, and neither ever ended.

**Found by** reading, after [one run in some hundreds](../pumps.md#what-went-wrong) had hung. `tests/native/pipe_stress.py --only communicate` then hung in 2 runs of 83, each with Python in a write of 4,096 bytes and `cat` in a write.
It pauses nodes for a moment, which the first stress had not done.

**Fix.** A pipe's home, and the client, take the next write after they have shown room, however full they are by then. The tests are `Calls.RoomThatAPollHasShown*`.

**Rejected by reasoning: to make the poll wait for the backlog.** That leaves the intake, costs a round trip, and would hold a poll up behind a silent client.

**A second hang, from reading alone.** A poll that began while a watched pump was being plugged was never woken. That needs a stranger's write to keep the pipe's lock for half a second. It is mended, but was not staged, and has no test.

After the fix, the stress made 1,546 runs under 14,500 moves with no hang. Of those, 432 were of `communicate`.
