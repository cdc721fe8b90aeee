# room-623: `need` failed while the package was being installed

A `need` that bash had just started gave 1 and "the farm has no lic", or 126, if `vsh` was replaced at that moment.

**Found by** an independent test of the operator's tools.

**Cause.** A program was known for `vsh` by its `/proc/PID/exe`, which ends in " (deleted)" after the rename. So it ran as a cluster of its own.

**Fix.** That name counts too, and the change to a managed shell does not ask for the file to exist.

**Test.** `need-works-while-the-package-is-installed`.
