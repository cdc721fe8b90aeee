# clients-6905: a write with RWF_NOWAIT fails

Found by an independent test of the fixes for core-6012. **Open.**

`pwritev2` with `RWF_NOWAIT` to the job's piped output or to a far pipe gives `EOPNOTSUPP`.

**Cause.** By reading: writes to a pump are not trapped, so they never reach `as_opened`. The pump is a pipe opened anew through `/proc` (`src/native/process/proxies.cc:61`), on which Linux refuses the flag.

**Test.** `write-that-must-not-wait-reaches-the-jobs-output`.
