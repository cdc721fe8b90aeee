# chance-8000: a node that had come back was still a suspect

For up to a heartbeat after a node had rejoined, and was listed as up, other nodes gave it no work. A job that it had started meanwhile kept all its children on one node.

**Found by** two chance failures of `e2e_detached`.

**Cause.** A node learns the suspects, by number, from the answers to its heartbeats. A view comes at once. So the silence of the old incarnation was held against the new one until the next answer.
A child begins beside its parent while its job's tracker is a suspect.

**Fix.** A suspicion is dropped if its node has joined since the view in which it was held. That goes for those that a node has when a view comes, and for those in an answer from an earlier view.

**Test.** `MembershipTest.ANodeThatReturnsIsNoSuspectForItsLastLifesSilence`. `e2e_detached` again checks the first job after a reboot.
