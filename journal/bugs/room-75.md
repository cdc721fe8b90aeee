# room-75: a need for every licence can be starved by its own user's use of spare ones

This was one of 900 random mixtures, after [room-74](room-74.md). A user's narrow frames took the licences that another user's waiting work left. That kept the user ahead in the use of that licence,
so the claim never came to the user's earlier need for all six.

**Found by** random mixtures of needs in the simulator.

A need now has the claim out of turn once its user's later work has taken 32 times as many of that thing as it wants. It loses that right as soon as it leaves the things idle,
so one that cannot run holds up the others only once in so many frames. To bar the later work from spare licences would have left them idle for as long as the need could not run.

The test is `Mixtures.ANeedForEveryLicenceIsNotStarvedByItsUsersUseOfSpareOnes` in `tests/room`. Such a user gets one need more than its turn would give it, which counts as its use.
