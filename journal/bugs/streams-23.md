# streams-23: `/dev/stdin` of a file was not the file

The path led to the proxy, and `vsh` showed only a mode for it.

**Found by** an independent review of version 0.2.0 (f0d7619).

`stat` on such a path now asks the file's home, in `vsh` and in a real program that has a far file open for reading. Such a program's open for reading opens the
file anew: by its own path, or else by going to its home.

Tests: the cases `dev-stdin-of-a-far-file-is-that-file` and `test-sees-the-size-of-redirected-input`. Cost: each `open` and `stat` of such a program is trapped.

`vsh` now opens such a file anew for reading too, by the path that its home gives, if that leads to the same file. The case is `shell-opens-dev-stdin-of-a-file-anew`.

It does so for writing as well, and empties the file only once the path is known to lead to it. The cases are `shell-opens-dev-fd-of-a-file-anew-for-writing` and `shell-opens-dev-fd-of-a-far-file-anew`.
In a detached job, a file that is open for appending may be its log, under any descriptor, and is left as it is: `echo >/dev/stderr` must not destroy the job's output, any more than it does a client's.
The cases are `detached-job-keeps-its-output-through-dev-stderr` and `detached-job-keeps-its-output-through-a-saved-descriptor`. A real program's `>/dev/stderr` does empty that log, as it would under `nohup`.

A file that has been removed is opened anew through the descriptor that the job's agent has, if that is on the shell's node. The case is `shell-opens-dev-fd-of-a-removed-file-anew`.

**Open at 2262ee74.** On another node that agent does not have it, and the shell duplicates the descriptor. Only the file's home could open it anew. The case is `shell-opens-dev-fd-of-a-removed-far-file-anew`.

**Mended.** The file's home opens it anew.
