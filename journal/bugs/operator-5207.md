# operator-5207: a resumed shot writes in a stray folder under a missing mount

Found by an independent test of the mend of [night-5101](night-5101.md).

If a shot's machine is lost with the only mount of its folder, and another machine has a folder of that name under the bare mount point, `vp resume` renders there and gives 0.

**Cause.** `JobService::run_again` (`daemon/job_service.cc:575`) awaits a lost machine's mount only if the directory is the mount point itself.

**Test.** `resumed-shot-does-not-write-in-a-stray-folder-under-a-missing-mount`.

**Mended.** A node now takes work only while it has every [declared folder](../shared-folders.md). A stray folder has no marker, so the attempt waits.
