# keeper-6601: a kept frame does not notice a file that its machine lacks

**Mended:** the watch now [traces each call on a path](../watching-kept-frames.md), and such a frame starts afresh on another machine. The rest is the record of why it was first left open.

A renderer loads a plug-in if it finds one on its machine's own disk. A kept frame that runs on a machine without it renders without it, and gives 0. A need that is not kept goes to the job's model.

**Cause.** Nothing traces [a kept frame](../kept-frames.md). fanotify shows each file and folder that it opens, but no `open` that fails and no `stat`.

**What is loud.** The names are compared in each folder that the frame lists, and in each above a file that it opens, down from the second level. So it fails aloud if it scans for plug-ins, or if a part of its renderer's own tree is missing beside what it uses.

**What is left.** A look by name, in a folder of which the frame uses nothing else, or in `/usr` or `/etc`, whose listings differ by any unrelated package.

| Way to catch that | Why not |
|---|---|
| fanotify or inotify | Both are raised on an inode that has been found. A lookup that fails has none |
| A seccomp listener, or ptrace | That is a traced frame: POV-Ray took 8.1 s and not 4.8 s, and `stat` gave `EINTR` 18 times in 200 signals |
| FUSE over the machine's disks | Every read and mapping of the renderer would go through it |
| BPF or audit rules | They are the whole machine's settings, report after the fact, and may drop events |
| Comparing whole disks beforehand | Any unrelated difference would bar the machine |

**Tests.** `kept-frame-renders-with-a-plug-in-that-its-machine-lacks`, `kept-and-other-frames-use-the-models-files`, and `kept-frame-gives-no-wrong-answer-about-files`.
