# clients-2204: a resumed script ran by its old first line

After `#!/bin/sh` was mended to `#!/bin/bash`, `vp resume` still ran it in vsh, which rendered the one frame `{1..3}` and gave 0.

**Found by** an independent test of the clients.

**Cause.** The client chooses the interpreter and its options, and those were stored with the request.

**Fix.** From `vp resume` on they are dropped with the text, and the job's first shell reads the line by the client's rules.

**Test.** `resumed-script-runs-by-its-mended-first-line`.
