# overload-9115: a lossy node could get its seat back at once

**Found by** a seeded test, once other changes had shifted its draws.

**How it showed.** A coordinator that lost a third of its packets was unseated, and seated again 12 ms later.

**Cause.** By reading: another coordinator had by chance seen none of its losses, and counted the time before them as a clean record.

**Fix.** The 15 s begin with the view that marks it.

**Test.** `ACoordinatorThatLosesPacketsIsNotGivenItsSeatBackMeanwhile`.
