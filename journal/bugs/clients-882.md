# clients-882: `vp` inside a job worked only on the submitter's machine

**Found by** chaining two shots with `vp wait`.

**Cause.** The job inherits `VP_CLUSTER`, `VP_NODE` and `VP_TICKET`, and each describes the machine where it was typed.

**Mended.** Every job has `VP_FARM`, which names its cluster and has a checksum of each of the three. Every node listens at a local address that is made of that name.
While `VP_CLUSTER` is as inherited, `vp` calls those addresses, and believes only the daemons' user there. An inherited `VP_NODE` is ignored, and so is an inherited ticket that is not on this machine.

| Rejected | Why |
|---|---|
| Remove the variables from the job | `vp cluster kill` in a job needs the folder, and a farm from `vp cluster plan` has no default one |
| Set them at each placement | A process keeps its environment when it moves |
| Fall back whenever the named cluster is not running | A job that names a second cluster, which is down, would act on the first |

It needs the daemons of all machines to run as one user, as the package's do.

Tests: `vp-works-inside-a-job-on-any-machine`, `vp-inside-a-job-needs-nothing-of-its-submitters-machine`.
