# frames-9001: a shot from a login rendered every finished frame again

At each `vp resume`, lost script and power cut, no receipt, checkpoint or kept frame was found. Nothing said so.

**Found by** two independent tests, of frames and of operations.

**Cause.** A job's `XDG_RUNTIME_DIR` is replaced by its attempt's `TMPDIR`, and the digest that names a receipt had that value. The tests had an empty environment. Values made from `TMPDIR`, an outer need's GPUs, make's jobserver and `PWD` behind a turned link did the same.

**Fix.** `shell/command_digest.cc` takes each variable as it was submitted, and leaves out what differs from run to run. A receipt or a kept frame's note is also sought under the name that earlier releases gave it. Every case and night has a login's environment.

**Cost.** A checkpoint of 0.4.0 is not found if its need had one of those other values, which by chance stayed the same. A name that `mktemp` has drawn still counts.

**Tests.** `finished-frames-are-skipped-though-the-shot-came-from-a-login` and `-though-values-differ-from-run-to-run`.
