# night-1302: a frame that checked for input made an empty picture

Found by an independent test of the fixes to retries.

**Cause.** A poll that did not wait found a withheld stdin empty.

**Fix.** It is always ready. The cost is that ffmpeg fails there without `-nostdin`.

**Test.** `frame-that-checks-for-input-makes-no-empty-picture`.
