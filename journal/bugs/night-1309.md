# night-1309: a frame that was fed through a named FIFO could get a receipt for half its output

Its feeder was killed, and `vp resume` skipped it.

**Found by** an independent test of the mends to retries.

**Cause.** A real program's opens for reading were not trapped on a cluster of one machine, nor on the job's model if no mount needed that.

**Fix.** They always are for a program that may get a receipt, and so is `mknod`, by which its own FIFOs are known.

**Cost.** A trap for each such open, under `need -o` in a job with `--retry`.

**Not mended.** What a frame reads from a socket is still not seen.

**Tests.** `frame-fed-by-a-named-fifo-is-not-skipped-when-cut-short`, `frame-with-a-fifo-of-its-own-is-skipped-on-one-machine`.
