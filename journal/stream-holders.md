# Knowing when a pipe has no writer left

**The problem.** End of file is a claim about every node: nobody, anywhere, holds the write end. Processes carry their ends from node to
node, and nodes die while passing them on. Saying it early is a wrong answer; never saying it is a hang.

## Options

| Option | Trouble | |
|---|---|---|
| Count processes at the home | A message for every fork and exit, and a dead node's share of the count is unknown | Reasoned only |
| Weighted references, split at each move | No message on a move, but weight lost with a node cannot be told from weight it had passed on | Reasoned only |
| **A set of nodes; the giver holds until the receiver is in the set** | A round trip to the home on a node's first sight of an end, off the process's path | Built |

If the giver dies, its place in the set stands for whatever it gave until the view has settled, and no node lets the view settle with
a `Hold` unacknowledged. That reuses the core's barrier, so streams have no recovery protocol of their own.

At first a node confirmed its holdings in order, so one silent home kept the sources of *all* later arrivals there waiting until its
verdict, and with them every signal to those jobs. Now the core shows the streams which images it is restoring, and an arrival waits only
for the holds that it relies on.

The same hook mended a race at the other end of a life. A last reader's `Release` went to the home and its exit to its parent, so a write
just after `wait` could get to the home first and miss its SIGPIPE. An exit that closes the read end of a pipe on another node is now
reported once the home has answered. Other exits wait for nothing: a late end of file only delays a reader, and the main job has no pipes.

## Moving a home

For a drain, the old home stops serving, sends its record, and redirects only once the new home has it. The new home tells nobody
while the old one lives, so the old one can carry on if the new one dies. Releases that reach a former home are dropped, not forwarded: a
forwarded one could overtake a later `Hold`. Instead each listed holder is told the new address, and one that no longer holds says so again.

One gap is closed by time and not by protocol. A process that is in transit carries the old address, and nobody knows of it, so the drained
node stays two seconds longer to redirect. If that is not enough the process gets `EIO`, never wrong data. At first the forwarding address
expired after 20 s by the clock, which a stall of the whole cluster would have used up; it now counts seconds in which the node ran.

## Do the tests notice?

The tests are shell scripts in the simulator, under random moves of processes and homes, reconnections and faults. They found no bug at the first
run, which proved little, so we planted bugs one at a time:

| Planted | Caught by the scripts? |
|---|---|
| The source of a move does not wait for the `Hold` | Yes, 6 tests |
| The client does a repeated request again | Yes, 3 |
| A release is not repeated at a new home | Yes, 10 |
| A dead home reads as end of file | Yes, 2 |
| A drained node does not linger | Yes, 1 |
| A new home does not announce itself when the old one dies | Yes, 1, with faults aimed at the hand-over |
| A gateway does not tell waiting nodes that its client has gone | Yes, 1 |
| The view settles with a `Hold` unacknowledged | **No** |
| "Wait" from a former home is believed | **No** |
| A lost "try again" is not repeated | **No** |

The first miss was the rule that we cared most about, and we had written a randomized test for it. Its window is far narrower than we
guessed: in an ordinary move the `Hold` leaves when the image arrives, seconds before any verdict. All three are now played message by message
in `tests/streams/races_test.cc`, which catches them.

One campaign of 4,000 random fault schedules and 600 seeds of each of eleven other tests found nothing. A second, of 8,000 random and 8,000
aimed schedules (`make streams-campaign`), found one crash, in the simulator itself: a fault aimed at a `Release` struck the node that
was sending it while being torn down.
