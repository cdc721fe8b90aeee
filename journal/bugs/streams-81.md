# streams-81: a log that its keeper could not find by name was written on two machines

If the keeper's open failed with `ENOENT` or found another file, the opening stayed where it was, and nothing was said. Its lines could overwrite the keeper's, with status 0.

**Found by** [an independent attack on the keepers of real programs' logs](../readings/streams.md).

The offer is now made up to three more times, each with the name that the file then has. If the keeper still cannot open it, and its name no longer leads to it on its own machine either, `vp run` names it and does not exit 0. That is left for a log that another machine renames just as it is opened.

A first attempt failed the job whenever the keeper could not open the file. But where each machine numbers inodes itself, two frames' own logs can have one number. On such a file system logs have no common keeper, and behave as on NFS.

Tests: the cases `log-is-whole-though-its-name-is-missed-or-changed` and `own-logs-with-one-inode-number-fail-no-job`. Cost: such a rotation fails the job even if no line was lost.
