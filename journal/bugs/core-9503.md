# core-9503: many shots that pipe their frames into `tee` deadlock

Found by an independent test of the core.

Beyond `user_agents` jobs with real programs on a node, a user's further jobs are promised to wait their turn.

If the shots are of the form `{ for ...; do { ...; render; } & done; wait; } | tee log`, no turn ever comes. With the setting at 3, on three nodes, 24 such shots stopped for good at 9 pictures of 96.
`vp ps` says of each frame that it is "waiting until its user has fewer jobs running programs on this node". At the default it would take 256 such jobs on each node concerned, as when thousands are submitted to a small farm. That was not run.

**Cause.** Hold and wait. A job's `tee` holds its permit (`agent/permits.h`) on the script's node until the frames end. Their subshells are managed, and are placed on other nodes. There the first real program joins the line (`native/host/stand_in.cc`),
behind jobs whose own `tee` waits for frames on the first node. [known-22](known-22.md) mended this only for needs.

**Elsewhere.** By reading, any real program that waits for a far managed one closes the circle: a bash script that calls a `vsh` one, `make SHELL=vsh`, or a job that runs `vp run` or `vp wait` for another.

**Suggested fix.** Let only a job that holds no permit anywhere stand in line. One that has a permit could send the waiting process to that node, or take a second permit at once.

**Open.** The case is `many-shots-that-pipe-into-tee-all-finish`.
