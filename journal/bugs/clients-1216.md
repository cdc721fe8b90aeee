# clients-1216: `vp web` showed another file as a frame's log

For `need --log /tmp/F` the page showed the `/tmp/F` of the viewer's machine.

**Found by** an independent test of the clients.

**Cause.** It opened the job's path outside the job.

**Fix.** A node says where that path is outside jobs: the farm's `/tmp` is under `scratch`. A file of another machine's own is named, and not read.

**Test.** `web-shows-the-frames-own-log`.
