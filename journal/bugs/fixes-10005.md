# fixes-10005: a kept frame searches its machine's folders twenty times more slowly

Found by an independent test of the fixes. **Mended.**

**Promise.** Keep a frame if it opens very many files (docs/kept-frames.md).

**How it shows.** Away from its job's model, `find` in 1,000 folders of the machine's own disk takes a kept frame 7.6 s, and another frame 0.4 s. In /usr/share/doc it takes 6 to 11 s, where a kept frame took 0.3 s before. Python's import of four standard modules went from 0.5 s to 1.8 s. A second frame of another job pays it again.

**Cause.** The watch asked the daemon about each path, which had both machines look at it.

**Fix.** It fetches the model's marks, as agents do, by the same code (`files/fetched_marks.h`). Its case asserts a speed, so it is a row of `make bench`.

**Test.** `kept-frame-searches-its-machines-folders-about-as-fast-as-others`.
