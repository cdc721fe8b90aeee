# Tracking by claims

**The problem.** An origin must know where its processes are, which nodes have members of its groups, sessions and jobs, and
when an ID is free; all through moves, and again after it has died. The plan had a mechanism for each.

**First attempt, on paper: a location and an epoch for each process.** It fails in a rebuild. A node that still holds an
unacknowledged exit report tells the surrogate "it is here", after the parent has already reaped it and said "release". Nobody
will release it again, so the ID leaks; and guarding against that needs tombstones, which need their own expiry.

**Second, on paper: collect IDs by asking every node when the origin runs low.** No release messages at all, but a parent that
forks in a loop would start a 1,000-node census every few seconds, and locations are needed anyway.

**Chosen: one relation, "node N claims ID x in role r".** Each node adds and drops only its own claims, on an ordered link, so no
two messages can conflict and there are no epochs. A process is just an ID whose node set usually has one member. The roles are
host, parent, group, session, job, listed, anchor and stopped, and the same few hundred lines serve look-ups, node sets, the
reuse of IDs, the end of a job, orphaned groups, the surrogate's rebuild and the hand-back.

One rule keeps it exact: *whoever passes something on keeps its claims until the receiver's are confirmed.* A dead node's claims
count until the view has settled, since it may have been passing something on.

**Rebuilt, not replicated.** Replicating each origin to two standbys would put a message on every fork, which today costs none,
and a rebuild would still be needed for when all three die. We did not build it.

**A silent origin.** The plan was to start the surrogate's rebuild on suspicion. That doubles the states of every claim. Instead a node
that has waited 300 ms for a tracker asks all nodes, in one batched broadcast. That can only ever say "found", so it is safe whatever
is going on.

**A surrogate's term is one view.** Nodes may skip views. If an origin's tracker went from A to B and back to A, a node that saw only
the first and last view would not repeat its claims, while A had dropped them. So a dead origin's claims are repeated at every view
change. It costs one message for each surviving process of that origin.
