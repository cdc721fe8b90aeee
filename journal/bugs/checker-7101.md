# checker-7101: a job writes under a bare mount point while its folder is not declared

Found by an independent test of the declared folders.

A file server is mounted but not declared, as just after the upgrade. The machines that have it take no work, and one that has failed to mount it takes all. A job that is submitted in a folder of that server runs there, under the bare mount point, and gives 0.

**Cause,** by reading the manual. A job from a node that takes no work is held to the workers' files, and not to those of the machine where it was submitted.

**Mended.** A worker reports an undeclared mount among the farm's settings. Where that path is missing, or an empty folder on a machine's own disk, agents refuse calls below it, and `vp cluster mark` refuses to mark it. A folder with anything in it is left alone, or one machine's stray mount on `/mnt` would fail the whole farm's jobs. So a stray folder under the bare point, or a bare point inside another mount, is guarded only once it is declared.

**Test.** `job-writes-nothing-under-a-bare-mount-point-before-its-folder-is-declared`.
