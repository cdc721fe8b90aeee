# night-5101: a resumed shot does not go on at the file server once its own machine is lost

Found by an independent test of the mend of [clients-2702](clients-2702.md). **Open.**

A shot is submitted on the only machine that mounts a folder, which another machine serves from its own disk. Once the first is lost, `vp resume` waits though the server could render. If the shot had been resumed before the loss, its automatic attempt is given up after two minutes, and it ends with 137. Release 0.3.0 renders on the server, as did the code before that mend.

**Cause.** `JobService::run_again` now awaits `homes_mounts` even if that machine has gone. A server has no such mount, so the farm's list never names a holder.

**Fix.** A lost machine's mount is awaited only if the job's directory is the mount point itself, which any machine may have bare.

**Tests.** `shot-of-a-lost-machine-is-resumed-on-the-file-server` and `resumed-shot-goes-on-at-the-file-server-when-its-own-machine-is-lost`.
