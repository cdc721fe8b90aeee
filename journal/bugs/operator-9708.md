# operator-9708: `vp cluster mark` declares a bare mount point, and all frames go to one machine's disk

Found by an independent test of the operator's tools.

**Promise.** A node takes work only while it has every declared folder, so no job mistakes a bare mount point for one.

**How it shows.** The operator adds a file server as the manual says: ignores its path, mounts it everywhere, and marks it. The mount has failed on the machine where she types. `vp cluster mark /shows` gives 0, and puts a marker in the empty mount point. Every machine that has the real folder stops taking work. The one that lacks it renders everything, and a shot gives 0 with all its pictures on that machine's own disk.

**Cause.** `mark` (`cli/cluster/mark.cc`) refuses a folder that is not mounted only if it is already on record as served. `may_be_bare` is asked for `scratch` and in a plan, and not for a folder that is named.

**Elsewhere.** By reading: on an operator's workstation that has only the mount point, it stops the whole farm.

**Fix.** A named folder that is empty, on the machine's own disk and not writable by all is refused.

**What is left.** A mount point with stray files in it cannot be told from a file server's own folder.

**Test.** `folder-is-not-declared-by-its-bare-mount-point`.
