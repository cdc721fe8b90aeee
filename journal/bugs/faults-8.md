# faults-8: a vanished client's job outlived the 120 s if the first coordinator changed

The time that a lost client has to come back was a timer in the first coordinator's memory, and each successor started it again.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

The coordinators now share how long ago each such client was lost and last seen, and hand that on in each view. They send ages and not times, so no wall clock is trusted. A successor waits 5 s at least.
If all the coordinators are lost at once, the time does start again.

The case is `silent-clients-job-is-hung-up-though-coordinators-change`, and `tests/ledger` has `AClientsTimeDoesNotStartAgainWhenTheCoordinatorsChange`. It costs a few messages for each lost client.
