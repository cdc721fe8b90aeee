# operator-6202: a shot is not resumed once its mount point is no longer one

Found by an independent test of the mend of [operator-5201](operator-5201.md).

`vp resume` waits two minutes and gives 1 if the job's folder is now on a narrower mount, or its old mount point has become a link, though every machine has the folder.

**Cause.** `JobService::run_again` (`daemon/job_service.cc:580`) asks whether the old mount point is at or below a listed mount (`FarmsMounts::is_listed`), and not whether the directory is. By reading, `may_be_on` does the same to a tied job. It mirrors [operator-5201](operator-5201.md).

**Release.** 0.3.0 passes both.

**Test.** `shot-is-resumed-after-its-folder-has-moved-to-a-narrower-mount`, `shot-is-resumed-after-its-mount-point-has-become-a-link`.

**Mended.** A node now takes work only while it has every [declared folder](../shared-folders.md), by whatever mount or link. The job's lists of mounts are gone.
