# checks-1: a node that was heard in time was declared dead

**How it showed.** `DataPath.ALossOfAllTrafficThatTheLeaseSurvivesRemovesNobody` failed on 20 of 10,000 seeds, such as 3300000055. A node was cut off for 2.5 s,
was reachable again a second before its verdict, and died all the same.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Its first heartbeat after the cut still said that it was deaf, and so counted as silence. The answer ended the deafness, but the node said so only with its next
regular heartbeat, which could come just after the votes.

**Fix.** An answer that ends deafness brings the next heartbeat forward to within 50 ms.

**Test.** `MembershipTest.ANodeThatHearsAgainSaysSoAtOnce`. The five seeds that were known to fail now pass.

**Cost.** One more heartbeat after such a cut.
