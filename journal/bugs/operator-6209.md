# operator-6209: a retried job does not wait for a mount that lies inside another

Found by an independent test of the mend of [operator-5201](operator-5201.md).

After a power cut, a `--retry` job does not wait for a late mount that lies inside another. It reads an empty folder or writes under the bare mount point, and gives 0.

**Cause.** `FarmsMounts::is_anywhere` (`likeness/farms_mounts.h:37`) takes a mount for present if its point lies on any served mount (`lacks_mount`). No machine differs from the model then, so the job need not be tied, as in [operator-6200](operator-6200.md).

**Release.** It fails on 0.3.0 too.

**Test.** `retried-job-waits-after-a-power-cut-for-a-mount-inside-another`.

**Mended.** A node now takes work only while it has every [declared folder](../shared-folders.md), and a mount inside another is declared by itself. The job's lists of mounts are gone.
