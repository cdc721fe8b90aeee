# clients-544: `--output` that was a link to `/dev/stdout` lost a detached job's output

The job ran and gave 0, and its output was nowhere.

**Found by** reading.

**Cause.** The client refused `/dev/stdout` only by that name. Through a link, the job opened its own stdout, which leads nowhere while it has no client.

**Fix.** The client follows the links one at a time, and refuses these too.

**Test.** `detached-output-is-no-link-to-the-clients-own`.
