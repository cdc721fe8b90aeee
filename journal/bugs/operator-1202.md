# operator-1202: two machines with one name were taken for one

Found by an independent test of the operator's tools.

Tied frames ran on the wrong machine and missed a file in `/dev/shm`, with status 0.

**Cause.** The name was a machine's only identity.

**Fix.** A node joins with a digest of its boot and network namespace. It is kept out while all members of its machine's name have another digest and another IP address, and its log says so.
The address counts too, since a machine that has rebooted must be able to replace its own nodes.

Renaming the second machine was rejected: `vp drain $(hostname)` there would empty the other.

**Tests.** `machines-with-one-host-name-give-no-wrong-answer`, and `LargeFarm.AMachineWithAnothersNameIsKeptOutButNotOneThatHasRebooted`.

**Cost.** Four bytes in each member's record, as a new field.
