# guards-2302: a colleague's rename made the farm remove a user's files

With no `scratch`, receipts are in the job's directory. A colleague renamed a user's folder there to the receipts' name, with or without `-removed`, and it was emptied when the record expired.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** Receipts were removed like a TMPDIR, with all contents and the folder of kept files, though nothing proved that the folder was theirs.

**Fix.** Only what is named like a receipt is removed, and then the folder if it is empty.

**Test.** `strangers-rename-beside-receipts-removes-none-of-a-users-files`, `strangers-rename-over-receipts-removes-none-of-a-users-files`.

**Cost.** None.
