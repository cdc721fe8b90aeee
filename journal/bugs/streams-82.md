# streams-82: appends through `fdopen` went to no keeper

A descriptor that got `O_APPEND` only after it was opened, as `fdopen` does for "a", was written where it was. Frames on two machines lost lines, with status 0.

**Found by** [an independent attack on the keepers of real programs' logs](../readings/streams.md).

On a farm, an `fcntl` that sets `O_APPEND` is now trapped, and seeks the log's keeper as an open does. An opening that has a lock stays as it is, and so does a shared one ([files-95](files-95.md)).

Test: the case `frames-append-to-one-log-through-fdopen`. Cost: that of [moves-50](moves-50.md), for each such call.
