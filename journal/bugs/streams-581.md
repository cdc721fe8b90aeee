# streams-581: a far file that was opened by an unusual name kept its offset and its old bytes

Only the very texts `/dev/stdin`, `/dev/fd/N` and `/proc/self/fd/N`, given to `open` or `openat`, opened another node's file anew. A link to one of them, `/proc/$$/fd/1`, `creat` or `openat2` opened the file's proxy, which is the same stream.
So a program skipped input, or kept output that it had meant to empty, with status 0.

**Found by** an independent test of the clients.

**Fix.** While an agent has a proxy for a regular file, it looks at what each trapped open has given. If that is such a proxy, the descriptor is closed, and the call is made again as if it had named `/dev/fd/N`.

Tests: `far-input-is-opened-anew-through-a-link`, `far-output-is-emptied-through-the-shells-own-proc-folder` and `far-file-is-reached-by-any-name`.

Cost: one more stop for each trapped open of the job's programs on that node. A program with a seccomp filter of its own gets no such look, since the filter might punish the `close`. It then gets the proxy, as in [programs-74](programs-74.md).
