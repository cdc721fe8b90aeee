# known-12: under single_machine, a second machine's jobs had another /tmp

It was a known limit, and an independent test of 0.3.0 gave it a case.

**Cause.** Each job was kept to the `/tmp` of the machine where it was submitted, so two jobs could have two.

**Fix.** As in [operator-1001](operator-1001.md). Such a machine's `/tmp` is like no other's, so the second takes no work, and its clients' jobs run on the first.

**Test.** `jobs-share-one-tmp-though-a-second-machine-joins-a-lone-one`.
