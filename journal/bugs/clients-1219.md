# clients-1219: a closed stdin was read as empty, and 010 as eight

`vp run cat <&-` gave 0, where Linux fails. `vp count nuke 010` set 8, and `--retry 08` was refused.

**Found by** an independent test of the clients.

**Cause.** `vp` gave the job `/dev/null` for a closed stdin. CLI11 reads a leading zero as octal.

**Fix.** The job begins without that descriptor. Every whole number on `vp`'s command line is read as decimal.

**Test.** `closed-input-is-not-an-empty-one` and `count-with-a-leading-zero-is-decimal`.
