# guards-2304: the history's `.end` had raw control codes

A job's name with U+009B reached the terminal of whoever read the file.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** That file was written by the JSON library alone, which escapes only codes below the space.

**Fix.** It passes through the same routine as the attempts' lines.

**Test.** `historys-end-file-has-no-eight-bit-control-codes`.

**Cost.** None.
