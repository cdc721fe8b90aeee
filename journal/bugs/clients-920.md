# clients-920: a file that is redirected to `vp run` had a pipe's name

`vp run readlink -f /dev/stdin <scene` printed a path that ended in `pipe:[N]`, with status 0. That is the name of its proxy. So it was for any file that was open on another node.

**Found by** an independent comparison with plain Linux.

**Mended.** The file's home is asked for its path when the link is read, so a rename or a removal shows. The job's `/proc` does that, for any process on the machine: a file's proxy has a mode of its own, so a real pipe costs no question.
Without root there is no such `/proc`, and `readlink`, which is trapped there anyway, has its result replaced. To trap `readlink` everywhere would have missed a reader that holds no proxy, and two thirds of a compiler's calls are those.

The first fix missed two cases. A home on NFS does not hear of another machine's rename, so the reader's agent now checks the path, and looks for the file in its folder. If it has left that, `readlink` gives `EIO`.
And `vsh`'s `[ /dev/stdin -ef scene ]` compared two machines' device numbers.

A terminal's proxy is a real pseudo-terminal, whose name leads to the job's terminal, as under `ssh`. The client's name for it would mean another one on that machine, so that is left.

The cases are `program-finds-the-name-of-the-file-that-is-its-stdin` and `descriptors-links-name-their-files-wherever-they-are-read`.
