# ops-564: a reload killed a daemon that was starting

`vp cluster restart --no-wait 4; vp cluster reload` left node 4 dead, about one time in three, with no line in its log.

**Found by** an independent test of the operator's tools.

**Cause.** SIGHUP had its default action until the daemon had read its files and opened its sockets.

**Fix.** It is blocked until then, by `vp cluster` before the daemon is executed and by the daemon's first step, and causes a reload afterwards. The case is `reload-kills-no-node-that-is-starting`.
