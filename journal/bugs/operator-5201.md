# operator-5201: a shot that is tied to its machine is refused once its folder's mount has another point

Found by an independent test of the mend of [operator-4905](operator-4905.md). **Open.**

A job that was given a file on its machine's own disk cannot be resumed once its folder is reached through a wider mount, though the folder is there. `vp resume` waits two minutes and gives 1.

**Cause.** `FarmsMounts::may_be_on` (`likeness/farms_mounts.cc:99`) wants the very same mount point in the machine's report. By reading, an automounter's folder that nobody has entered is in no report either.

**Fix.** A reported mount at or above the old one will do. So will a folder that the coordinator's own machine leaves to an automounter, since an idle one is in no report. That part has only a unit test.

**Test.** `tied-shot-is-resumed-after-its-folder-has-moved-to-a-wider-mount`.
