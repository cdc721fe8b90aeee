# terminal-241: a detached job's output followed a link in the client's directory

A job was started in `current`, a link to `v1`, which was then pointed at `v2`. `vp logs` printed the log of `v2` with status 0, and a second attempt appended to that while it worked in `v1`.

**Found by** an independent test of the clients.

The output's path was made from `$PWD`. It is now made from the directory's path without links. The job opens a name in its directory from that directory, which each node finds by its identity ([shell-1](shell-1.md)).

Test: `detached-jobs-log-stays-when-a-link-is-pointed-elsewhere`.

**Cost.** If a machine knows the directory only by the path with links, `vp logs` there says that the file is not on that machine. A link in the name that `--output` is given is still followed at each use.
