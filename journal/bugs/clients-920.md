# clients-920: a file that is redirected to `vp run` has a pipe's name

`vp run readlink -f /dev/stdin <scene` prints a path that ends in `pipe:[N]`, with status 0. That is the name of its proxy. `stat`, `open` and reads of it are right.

**Found by** an independent comparison with plain Linux.

**Open.** No fix has been tried. The case is `program-finds-the-name-of-the-file-that-is-its-stdin`.
