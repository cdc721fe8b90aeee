# operator-1003: needs failed while their only machine awaited its scratch

Found by an independent test of the operation of 0.3.0.

They gave "no node has", where they wait for a machine that is down.

**Cause.** Such a node joins as one that takes no work, like a workstation.

**Fix.** It says that it awaits its scratch. Needs wait for it, and for a node that is kept from work because its scratch is not the farm's.

**Tests.** `needs-wait-for-a-machine-that-awaits-its-scratch`.

**Cost.** A new field in each member's record.
