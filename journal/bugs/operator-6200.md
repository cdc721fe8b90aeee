# operator-6200: a tied shot is resumed under the bare point of a mount that lies inside another

Found by an independent test of the mend of [operator-5201](operator-5201.md).

If a job is tied to a machine that has an outer mount, but not yet the one inside it that holds the job's folder, its next attempt writes under the bare mount point and gives 0.

**Cause.** `FarmsMounts::may_be_on` (`likeness/farms_mounts.cc:101`) takes any reported mount above the old one for that mount, since the mend of [operator-5201](operator-5201.md). `lacks_mount` does so too. A job that has only its log on that machine fares alike, while an untied one goes to a machine that has the mount.

**Release.** It fails on 0.3.0 too.

**Test.** `tied-shot-waits-for-a-mount-that-lies-inside-another`.

**Mended.** A node now takes work only while it has every [declared folder](../shared-folders.md), and a mount inside another is declared by itself. The job's lists of mounts are gone.
