# night-1004: half a picture had a receipt, if its launcher had returned

Found by an independent test of the night's work. A timeout killed a renderer whose launcher had given 0. Nobody was told, and `vp resume` skipped the frame.

**Cause.** The receipt was made at the command's exit.

**Fix.** It is drawn up then, and issued when the last process has ended undisturbed: see [the decision](../finished-needs.md). Such a timeout also fails the job.

**Not mended.** A renderer that has left its session is taken for a helper when the script's machine is lost. If it has written nothing since its launcher ended, the frame has a receipt.

**Tests.** `frame-that-its-timeout-kills-behind-a-launcher-is-not-finished`, `frame-is-finished-only-when-all-its-processes-are`.
