# keeper-9302: a kept frame uses a stale module, or another version by a link

**Found by** an independent test of kept frames. A frame on a machine that had missed an upgrade imported the old Python module, or ran `v1` by the link `current`, and gave 0.

**Cause.** fanotify showed only files that were opened, by their resolved paths. Python only calls `stat` on a source, and a link is never opened.

**Fix.** The watch now [traces each call on a path](../watching-kept-frames.md), and compares by the agents' rules. A frame whose machine differs is evicted, and its need keeps off that machine. The work so far is lost.

**Tests.** `kept-frame-does-not-import-a-stale-python-module`, `kept-frame-runs-the-version-that-its-models-link-names`, `kept-and-other-frames-use-the-models-files`, `kept-frames-32-bit-look-is-compared`.
