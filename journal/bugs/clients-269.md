# clients-269: two clients that share one open file get the same lines

A user sees: with `{ vp run worker <&0 & vp run worker; } <list`, two `vsh` scripts that read at once get some lines twice, with status 0. Two dash processes take each byte once, though two bash processes race in the same way.

**Found by** an independent attack on the fix of [clients-264](clients-264.md).

**Cause.** The client lends what it has only seen, by `pread`, and moves the shared offset later. The other client reads the same bytes meanwhile.

**Still open.** No fix has been tried for files. To lend nothing would end it, as it did for pipes, where each `read` became about 50 times slower. To take the loan and seek back over what is left would only make it rarer.
The case `two-clients-take-each-token-of-one-file-once` shows it.
