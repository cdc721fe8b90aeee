# room-75: a need for every licence can be starved by its own user's use of spare ones

This was one of 900 random mixtures, after [room-74](room-74.md). A user's narrow frames took the licences that another user's waiting work left. That kept the user ahead in the use of that licence,
so the claim never came to the user's earlier need for all six.

**Still open.** The later work would have to yield to the earlier need, but only while that could really run. No fix has been tried.
`Mixtures.ANeedForEveryLicenceIsNotStarvedByItsUsersUseOfSpareOnes` in `tests/room` shows it, and is marked as expected to fail.

A user sees: a need for all of a licence can wait for as long as its user keeps smaller frames queued for that licence, if another user has some queued too.
