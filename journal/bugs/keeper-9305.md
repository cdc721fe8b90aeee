# keeper-9305: kept frames in containers lose lines of a log

**Found by** an independent test of kept frames. Two frames appended from inside mount namespaces of their own. Up to 380 of 600 lines were lost, with status 0.

**Cause.** fanotify's marks were on the frame's first mounts, and their copies have none.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md), in any namespace. A file is claimed under the path that it has on the machine.

**Tests.** `kept-frames-in-containers-lose-no-line-of-a-log`, `kept-frames-in-containers-with-other-paths-lose-no-line-of-a-log`.
