# membership-50: a new farm had one coordinator for its first moments, and froze if that node was lost then

**How it showed.** A test that stopped a node just after three had joined failed in 9 of 20 runs.

**Found by** a failing test. An independent review of version 0.2.0 (f0d7619) saw that only the test had been changed.

**Cause.** A member got a seat only after its first heartbeat, in a later view than the one that admitted it.

**Fix.** Vacant seats go to joiners in the view that admits them. They have just shown that they hear and are heard.

**Test.** `NoViewOfANewClusterHasThreeMembersAndFewerCoordinators`.

**Cost.** None. A founder that is lost before anybody has joined must still be started again, or replaced with `--replace-coordinators`.
