# operator-6205: machines with one host name are taken for one

Found by an independent test of the settings.

If machines have one host name, though each has its own `machine`, a job that was given a file on one's own disk is run again on another's file of that name, and gives 0. So does a job from a workstation of that name.

**Cause.** `is_from_afar` (`daemon/job_service.cc:544`, and at a first start) compares host names, and not the plan's `home` or how the client called. By reading, `vp logs` does the same (`objection_to_reading`).

**Release.** It fails on 0.3.0 too.

**Fix.** [A local place is always the submitting machine's](../local-places.md), which is known by its `machine`. A client that came with a ticket has none.

**Test.** `shot-keeps-its-own-scene-among-machines-with-one-host-name`.
