# operator-9711: to mark a new `scratch` kills the frames that run on every machine

Found by an independent test of the operator's tools.

**Promise.** A node that lacks a declared folder takes no new work, but what runs there goes on.

**How it shows.** The disk of `scratch` is replaced by an empty one, which the operator mounts everywhere and marks. `vp cluster mark` gives 0. Within seconds every daemon starts itself again, and all running frames are "killed by node failure", though they use nothing in `scratch`. Those with `--retry` start afresh. In two runs of three the script was lost too, and the job gave 137. The manual says that a node starts again once its `scratch` is mounted, and not that this ends its work.

**Cause.** `Daemon::review_folders` calls `stop` as soon as `FolderWatch::has_outdated_tmp`. All nodes learn of the new marker in one view, so none has anywhere to send its processes, and each ends them.

**Elsewhere.** By reading: a fix of [operator-9701](operator-9701.md) or [operator-9702](operator-9702.md) that restarts daemons would meet this at every move of `scratch`.

**Fix.** Such a node drains with no deadline, and starts again when it is empty. Nodes that have only run needs are so the first to return, and take the others' scripts. If every node has a script, or there is only one, scripts are ended: an hour after the node's last need, or at once.

**Test.** `shot-outlasts-the-marking-of-a-new-scratch`.
