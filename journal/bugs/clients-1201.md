# clients-1201: a detached job ran a later script of the same name

A loop that wrote `job.sh` and submitted it with `vp run --detach` ran another shot's script, or none, with status 0, if the script was for bash or had over 32 KiB.

**Found by** an independent test of the clients.

**Cause.** Only short scripts for vsh were sent with the job ([programs-520](programs-520.md)). Any other was read after `vp run` had returned.

**Fix.** A script for vsh is sent up to 3 MiB. The limit of 32 KiB is not needed for the node's memory, since the first shell is weighed with its text ([security-20](security-20.md)). That entry's case passes with 1,500 scripts of 3 MB too.

**Test.** `detached-job-runs-the-long-script-that-was-submitted`.

**Open** for a script of another interpreter, or a longer one: `detached-job-runs-the-bash-script-that-was-submitted`. These were considered, and none was built.

| Way | What is wrong with it |
|---|---|
| Run a copy | `$0`, `BASH_SOURCE` and `__file__` name the copy, so scripts do not find the files beside them |
| `bash -c TEXT NAME` | `BASH_SOURCE` is empty, an argument has at most 128 KiB, and it serves one interpreter |
| Return once the interpreter has started | Bash reads its script as it goes, until the job ends |
| Compare the file before the start | It only narrows the race |

What is left is to turn the interpreter's own `open` of the script to a shared copy. That call is not trapped on a single machine, and a farm with no `scratch` has no place for the copy.
