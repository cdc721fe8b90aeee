# operator-9702: after `scratch` has moved, a farm has two /tmp

Found by an independent test of the operator's tools.

**Promise.** A farm's jobs share one `/tmp`: names, bytes and locks there are seen everywhere once a call returns.

**How it shows.** The operator moves `scratch` as the manual says: copies it with its marker, mounts the new server on every machine, and marks it again. Running daemons keep the old server's `/tmp`, and each one that is restarted later has the new one. All take work. A script finds 3 of the 4 files that its children wrote in `/tmp`, and the job gives 0.

**Cause.** A daemon binds `scratch/tmp` once, as it starts (`spawner/farm_tmp.cc`). It starts again only if the *marker* differs (`FolderWatch::has_outdated_tmp`), and the copied marker is the same. `renew` acts only if the folder was removed.

**Elsewhere.** By reading: `/var/tmp`, and locks in both. On NFS the daemon's namespace has its own mount of `scratch`, so jobs' `TMPDIR`, receipts and checkpoints may stay on the old server too.

**Fix.** A daemon notes the origin and the inode of the `scratch` whose `/tmp` it has, and starts again when the declared one differs, as [operator-9711](operator-9711.md) describes. That alone passed only half of 20 runs: a mount was known by its ID and device, which the new one took over. It is now known by its source and root too.

**Test.** `tmp-is-one-folder-after-scratch-has-moved`.
