# clients-9814: --machine with a short or misspelt name listed nothing

Found by an independent test of the operator's tools. **Mended.**

**How it showed.** `vp failures J --machine render3` gave 0 and no row for `render3.studio.lan`.

**Cause.** It compared the names exactly.

**Fix.** It finds the machine as `vp drain` does, among those of the farm and of the rows.

**Cost.** None.

**Test.** `failures-of-a-machine-are-listed-by-its-short-name`.
