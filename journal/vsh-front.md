# Why vsh is two processes

**The problem.** `sh -c 'server & echo started'` returns at once and leaves the server running. In `vsh` every process lives in, or is
traced by, the embedded node, and dies with it.

| Option | Trouble |
|---|---|
| Exit with the script | Kills what it left in the background |
| Wait for the whole job, as `vp run` does | A script that starts a server never returns |
| Fork only when the script ends | A forked copy is not the tracer of the real programs |
| **Fork first: a front for the caller, a back for the node** | One fork at start, and signals must be passed on |

Inherited descriptors that are not terminals become ordinary open files of the node, rather than streams of a client. So real programs get the
real ones, `read` takes no more than its line from a pipe, and a write error reaches the command that made it.

Setting `O_NONBLOCK` on them would change them for the caller too, and Asio sets it on whatever it waits for. So we read and write with
`RWF_NOWAIT`, or after a `poll` where the kernel refuses that, and Asio waits on an epoll set that holds the descriptor.

Medians on a shared 32-core machine at a load of about 150, so only the large ratios mean anything:

| | dash | vsh |
|---|---|---|
| `-c :`, processor time (mean of 100, at a load of 100) | 1.3 ms | 3.9 ms |
| Write 100,000 lines to a file | 310 ms | 465 ms |
| `read` them from the file | 1,660 ms | 310 ms |
| Both, through a pipe | 1,073 ms | 330 ms |

`vsh` loads fifteen shared libraries, which is the first suspect for its start; linking them statically has not been tried.
