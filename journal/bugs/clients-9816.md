# clients-9816: a frame whose name or command is not UTF-8 had two spellings

Found by an independent test of the frames. **Mended.**

**How it showed.** `vp status` had 10 frames for 5, and a held frame with a Latin-1 name could not be skipped.

**Cause.** The history's files replace such bytes, and live rows do not.

**Fix.** A line has `name_hex` for such a name. Commands are compared as the files have them.

**Cost.** None.

**Test.** `status-counts-once-a-frame-whose-long-command-is-not-ascii`, `held-frame-whose-name-is-not-utf-8-can-be-skipped`.
