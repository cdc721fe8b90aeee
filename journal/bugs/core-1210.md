# core-1210: a hung-up orphan can still get its dead parent from `getppid`

A hung-up orphan can still get its dead parent from `getppid`.

**Found by** an independent test of the core.

**Cause,** from reading. `vproc/reports/exits.cc:132`: `follow_up` runs beside `orphan_all`, and not after it.

**Open.** No fix has been tried. It is shown by `hung-up-orphan-has-init-for-its-parent`.
