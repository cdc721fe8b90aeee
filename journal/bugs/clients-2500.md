# clients-2500: a skipped frame's lines were cut out if it had appended to `/dev/stdout`

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1402](clients-1402.md) knew only the client's own opening of the file, and not one that the job had made anew.

**Fix.** Any opening counts, and so does a `--log` that names a descriptor.

**Tests.** `skipped-frames-lines-stay-though-appended-to-dev-stdout` and `skipped-frames-lines-stay-though-its-log-is-dev-stdout`.
