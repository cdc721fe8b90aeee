# room-303: a detached job that was given a file in `/tmp` was not run again

`vp run --detach --retry 1 shot /tmp/scene` ended with "no node there can run the job", although another node of that machine lived.

**Found by** an independent test of room and retries.

The first coordinator took the job for one from a machine with no node. It now sends the first process to a node of the machine on which the job began, by force, since the job's paths would seem to tie it to the coordinator's machine.
If none there takes work [within a minute](room-569.md) the job is refused as before, and if the move fails it ends with 126 and a notice. The case is `job-with-a-scene-in-tmp-is-run-again`.
