# operator-9406: the manual's upgrade could not be followed in its own order

Step 1 installed the new `vp`, which cannot drain the old daemons in step 2.

**Found by** an independent test of the operator's tools.

**Cause.** The tests took steps of their own.

**Fix.** The drain comes first. `make test-upgrade` reads the steps from the manual, for both of the last releases, and then does the same for a change of the secret, a member's replacement and a restore.

**Cost.** The farm is closed while the package is installed.

**Test.** `make test-upgrade`, in place of a case that needed a built release, which CI has not.
