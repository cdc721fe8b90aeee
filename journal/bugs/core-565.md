# core-565: a detached job stayed stopped when its viewer died with its node

Ctrl-Z in `vp attach` had stopped it. It kept its room for ever.

**Found by** an independent test of the core's promises.

**Cause.** The first coordinator looked for the client of a dead node only if its loss would hang the job up. So nobody continued the job, as is done when only the client dies ([core-200](core-200.md)).

**Fix.** It also looks for a client that has stopped a detached job. The case is `stopped-detached-job-goes-on-when-its-viewer-dies-with-its-node`.
