# A detached job's script and input

**The problem.** A detached job read its script and its stdin by their paths, after `vp run` had returned. A loop that wrote `job.sh` and submitted it ran other shots' scripts, with status 0.
Only scripts for vsh were sent. Input had a stamp of its size and first 64 KiB, and each mend only narrowed a race. Slurm and Deadline send files with a job, and now we do.

## The script

| Option | Verdict |
|---|---|
| Run a copy by its own name, as `sbatch` does | `$0`, `BASH_SOURCE` and `__file__` name the copy, so scripts do not find the files beside them |
| `bash -c TEXT NAME` | `BASH_SOURCE` is empty, an argument has at most 128 KiB, and it serves one interpreter |
| Return once the interpreter has started | Bash reads its script as it goes, until the job ends |
| Compare the file before the start | It only narrows the race |
| Turn the interpreter's `open` to a copy in `scratch` | A full or stalled `scratch` would stop a job that does not use it |
| **Answer that `open` with a file in memory** | Built. The text moves with the process |

The first shell executes the interpreter that the submitted `#!` line names, since the file's own may have changed. The process is named after the script, as on Linux.
Its children inherit the text only until it has opened the script, so that `#!/usr/bin/env -S timeout 100 perl` works. It also passes through a managed shell, as for `need`, or to reach a machine that has the right interpreter. A later child that opens `$0` reads the file: it may be a `vp run` that submits a new text.

**Cost.** The first process's opens are trapped, and so are those of the children that it forks, which inherit its filter. In one run of 20,000 opens on a crowded host, each took 21 µs on a farm and 91 µs on one machine, where the same script in the foreground took 3. A frame under `need` starts with a filter of its own, and pays nothing.
A process that keeps its script open and shares that with a child, as Perl does with `__DATA__`, cannot move meanwhile.

## The input

It is a file beside the job's receipts, which each attempt opens. A pipe or a file in memory could not be read again by `need --retry`, or be opened on another node.
Up to 256 KiB are also kept in the job's record. A longer input has only that file, so the job fails, aloud, if its first attempt is lost before it has written that.

A file is taken from its offset. The old rule gave nothing to a job whose stdin had been read in part, which was a guess at whose list it was.
A pipe is never read unasked, since it may be a submitting loop's list.
