# room-5500: a node read freed memory when a need ran out of memory

Found by running the unit tests under AddressSanitizer.

**Cause.** `Leases::on_dying` kept a reference to the process's tenancy across `end`, which replaces it.

**Fix.** It looks the tenancy up again.

**Test.** `Retry.DoublesTheMemoryUpToTheLargestNodeThoughAWrapperHidesTheDeath`, in `make test-sanitized`. A plain build does not show it.
