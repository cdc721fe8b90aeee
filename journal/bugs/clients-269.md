# clients-269: two clients that share one open file get the same lines

**Found by** an independent attack on the fix of [clients-264](clients-264.md).

**Cause.** The client lends what it has only seen, by `pread`, and moves the shared offset later. The other client reads the same bytes meanwhile.

**Open at 2262ee74.** No fix has been tried for files. To lend nothing would end it, as it did for pipes, where each `read` became about 50 times slower. To take the loan and seek back over what is left would only make it rarer.
The case `two-clients-take-each-token-of-one-file-once` shows it.

**Mended.** Lines are claimed from the shared offset by one relative seek before they are lent. If a job leaves lent lines unread while another process has read on, they cannot be given back, and that is **refused aloud**: `vp run` says so and fails. [The design](../redirected-files.md) has the rest.

**To lend nothing has been built** ([the patch](../paths/client-lends-no-lines.patch)). In one run it passed the case below and `two-clients-take-each-token-of-one-file-once`. It is not applied: every `read` of a redirected stdin would be a round trip, and that cost has not been measured.
By reading, a line of several bytes could still be left half claimed when another process reads in the same instant.

**Open.** If another process reads the same open file as a job's stdin, lines can be skipped or repeated, and `vp run` fails.
The case `job-and-another-reader-take-turns-at-one-open-list` asks for the right result, and is expected to fail.
`job-that-shares-an-open-list-is-right-or-fails-aloud` holds it to being loud.
