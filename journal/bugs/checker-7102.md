# checker-7102: a finished frame whose input is in a local place is rendered again

Found by an independent test of local places. 9c80b441 skipped such frames.

`need -i /ssd/scene -o picture` gets no receipt unless it begins on the machine where the job was submitted. `vp run` says so, and every later attempt renders the frame again.

**Cause.** The input is stamped where the need begins, and another machine cannot look at it.

**Fix.** A need goes home as soon as a file of its `-i` or `-o` turns out to be there, both to look for its receipt and to begin.

**Test.** `finished-frame-with-a-local-input-is-skipped`.
