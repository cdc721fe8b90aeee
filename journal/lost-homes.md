# Files and pipes that outlive their homes

**The problem.** A stream lived on the node that had opened it, for good. When that node died, every call gave `EIO`, though the node
might run none of the job's processes. Tried on six nodes: all the frames of a shot that shared a log failed, and a `while read` loop under bash did
3 frames of 8 and succeeded, since bash takes an error for the end of its input.

## Files: who knows the offset?

Opening the file again is easy. The trouble is the offset, which only the dead home had. All the options but the last were only reasoned about.

| Option | Trouble |
|---|---|
| Move the home away when its last local holder leaves | No help when the script's own node dies, which is the common case, nor just after the move. Every move of a process would reopen its files |
| Each answer carries the offset, and the survivors pool what they know | The node that made the last call may have ended its process and forgotten the file. The parent then goes on from an old offset: it repeats lines, or overwrites them |
| The same, and a departing holder first tells the others | A message to every holder for each exit. If that holder dies with the home, as nodes of one machine do, the others cannot even know that they are behind |
| Always go on at the end of the file | Right for logs only, and it cannot tell whether a write that was in flight is there |
| **A deputy has the record before any answer leaves** | One more round trip for a call, unless the caller is the only deputy. Built |

With deputies, ignorance is never silent: either one survives and is up to date, or none does and the stream is lost aloud. A living deputy
is never replaced, because a dismissal can be lost with the home and leave an old record that looks good. So when the first deputy turns out to share the home's
machine, a second is added beside it.

**Flushing.** On NFS a write that has returned is in the home's page cache. We could have kept each writer's bytes until a later flush and replayed them,
but a writer's node forgets them when its process ends. So the home flushes before it answers, by closing a copy of the descriptor, which costs nothing on a local disk.
Calls that overlap share a flush. The contract would have allowed `EIO` here, but that would have ruined every shot with a shared log on the farm's real file server.

**The write in flight.** A write at an offset can be repeated. An append cannot, so the heir reads what lies beyond the recorded size and looks for it. Our first rule, to
find the bytes anywhere, was wrong: a write sent during the four seconds of silence never arrived, and "3\n" is in another program's "13\n". It now matches only at the
start of a line or just after another match. That still lost lines in silence: during those four seconds another writer's identical line was taken for ours. So the deputies are now told before each append too, at the price of another round trip,
and only an append that was begun is looked for. Even that cannot always be told from another's. Failing every such write would ruin a shot whenever a shared log's home died in the middle of a line, so it fails only if the file is known to have other writers
and the same bytes are in it more than once.

**Real programs at the home** use the kernel's descriptor, and we see none of their calls. The record says so. A log then goes on at its end, and anything else is lost.

## Pipes: be where the reader is

Copying a pipe's bytes to a deputy would double all traffic. Instead the home moves to a reader, with the hand-over that drains already used, so a pipe that is
lost has nearly always lost a reader too. Its other readers are killed. A writer gets `EPIPE` and no notice: had we forbidden success there, a script that retries a pipeline
whose consumer died could never succeed.

## Finding the new home

A process in transit carries an old address. For drains, lingering two seconds was enough. Now homes move all the time, and the old one may die at once. A
writer that then arrived would count for nothing, and the reader would see a false end of file. So one mechanism serves both inherited files and moved pipes: holders
and candidates report to an arbiter inside the view's barrier, and a moved home keeps its ends open until the ruling.

We first meant to hold up the landing of such a process until it had found the home. That deadlocks: a draining node's barrier waits for landings, and the ruling waits for the barrier.
For the same reason nothing in the barrier may wait for a file system, so a hand-over that is still flushing or opening is given up at a change of view.

Reading the old hand-over for this, we found that a new home could pass a stream on before the old one knew that it had arrived; had it then died, there would have been two
homes. It now waits to be told.

## What we got wrong

We failed every request on a pipe that a dead home had left unanswered, since it might have been served. A lossy network in the simulator showed the cost: the pipe had
safely reached its reader's node, only the word of its new address was lost, and the reader was killed. The hand-over now says which requests were served, and the rest are repeated.

The first test of a lost lock failed on the rig. We asked the kernel whether the file was locked, and the kernel does not know of locks that a FUSE file system keeps
for itself. The home now also remembers the locks that it took. That left a real program's lock at the home unseen, so `flock` is now always trapped, and the home takes it. We did not test for a lock by trying to take it, since that would
make another program's attempt fail.

A repeated request could be told to wait, for the debts of the new home's own readers, before anybody looked whether the old home had served it. Its caller then made it afresh, and a line was doubled.
The simulator found that only once writers came in bursts. A repetition is now answered before anything else is considered.

An append was looked for in all that the file had gained since it was last measured, which could be minutes before. Another writer's identical line from that time was then taken for ours. The home now measures the file just before each
shared append, at the price of one more call to its agent. What remains cannot be decided: our line and another's, appended during the silence, leave the same file. Letting each writer's own node append would remove the question, but on NFS
appends from two machines overwrite each other. Failing every such write would ruin the common case to protect a rare one. So the write counts as made, and `vp run` says that it was presumed.

## Pipes that die anyway: whose bytes were in them?

At first every reader of a pipe that had died with its home was killed, even if the pipe was empty, or held only bytes of a writer that died with it. The usual case is a real producer, which keeps the pipe in its node's kernel.
The contract gives that reader an end of file. The options were reasoned about, and the last was built.

| Option | Trouble |
|---|---|
| An end of file whenever the dead node held the write end | `{ cat part; sleep 99; } \| reader` loses the bytes of `cat`, which had succeeded, in silence |
| Writers vouch for their bytes when they claim the pipe | A writer that has ended claims nothing, and its node has forgotten the pipe |
| Copy unread bytes to a deputy | Doubles the traffic, and a real program's writes are not seen |
| **The home tells its readers while it holds nothing but its own living writers' bytes, and warns them before that ends** | One round trip when a quiet pipe with readers elsewhere gets a write from another node, or loses a writer |

A writer's exit or move must wait for those warnings. We did not add another thing for the core to wait for: the leaving process gets a debt, an empty write that the home answers after the warnings.
A reader that has heard nothing counts as warned, so ignorance kills and never truncates.

## A FIFO's opener that hung

The kernel does not say when a FIFO's other end is opened, so an opener asks its agent again on a timer. The timer was set when the question was asked, and woke those who had been told to wait. When the agent answered after the timer had rung,
the opener joined the waiters with no timer set, and hung for good. The first mend kept a list of questions in flight and set the timer again while there were any, which was a poll on top of a poll. The timer is now set when the opener
is run with its answer, however late that comes.
