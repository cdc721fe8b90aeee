# Seats: spreading a shot however it is written

## The problem

A real program was placed at its `exec` if its parent had other unreaped children at the fork. Eight frames on four machines spread when written as `./frame &`. All eight ran on one machine
when written as `function &`, `( a; b ) &`, `a && b &` or a Python pool: the process that has siblings never executes anything, and the one that does is an only child.
Node.js's children were refused for their sockets, and the frames of a script with a `flock` for their lock.

## The rule

The first two options were only reasoned through.

1. **Place a program if its job has other work on this node,** counting the leaves of the process tree. It needs no history, but it is wrong twice. On a node that has two placed compilers,
   each one's `cc1` sees the other and is placed again. And `script | tee log` has other work all the time, so the script's every command would leave. Mending those takes the ancestry
   and a search of everybody's pipes, at each fork.
2. **Inherit a bit, "has siblings", until an exec uses it.** Each subshell would start a random tour of its own, so frames collide. One tour for all is no better: with
   `mkdir; render; mv` on three nodes, every `render` can fall on the same one.
3. **Inherit the node.** This was built. The subshell is given a node at its fork, and lends it to one child at a time. A parent also remembers which nodes its reaped children have left.
   That keeps `make -j` even with no message about load, where a blind tour gives the next command to a node that may have finished none. It costs a map entry for each child.

Real programs had used the managed shells' runs, which exist to share a message among siblings. They move one at a time, so they only got the unevenness: worked by hand, 32 children on
8 nodes came out as 2, 5, 5, 7, 3, 3, 3 and 4. They now get a plain tour.

**What a pipeline is.** The old test was "stdin is a pipe that is not the one its ancestor came with". That also held back `ls | while read f; do render & done`, whose frames merely inherit
the pipe, and children that their parent feeds, as GNU parallel and `subprocess.run(input=...)` do. A stage is now a child whose stdin is new and not written by its parent. The one child that its parent feeds and
that is a stage all the same, in `exec > >(tee log)`, is known by reading the parent's own stdout.

A here-document looks like a stage whose feeder has ended, and so does the `sed` of `echo x | sed`. Both stay.

**Separate runs.** A job's first program could be placed always. But a client's own node is the quickest to start and stop on, and `VP_NODE` is expected to mean something. So it leaves only if the same user
already has a job's first program there, and it has not used `migrate` or forked.

## Locks and sockets

A `flock` belongs to the open file, and a stream's home already holds an open file for others. So an inherited lock is exported like any redirection, and `flock` on it is already forwarded.
Opening the file again on the other node would have given a second lock, or none. A running program with a lock is still refused, since it may have mapped the file or use record locks on it.
For the same reason a readable file must be empty.

A socket pair on descriptor 0, 1 or 2 of a program that has not begun is exported the same way, and is a pipe at the far end. A program that calls `recv` on its stdin would get `ENOTSOCK`. Those that do, such
as servers under inetd, have one socket for both directions, and are left in place.

## Why it stays

Looking at a program's descriptors only when it is listed would leave the first listing empty, and send a message for each program at each listing. The agent already reads a program's clock to see whether it has run.
Only one that has run can have opened anything, so it looks then. Mappings are not read, since that can wait for a stalled page.

## `make -j`

`bench/native/parallel_make.py` compiles part of this project beside plain Linux on the same cores, and on a rig whose machines have cores of their own. Every build must give the same archive.
These runs were small, on a machine of 32 processors with a load of 50 to 100, so **the wall-clock times are noise** (the same comparison gave 0.78 and 1.54), and processor time is good to perhaps a tenth.

| Processor time, as a multiple of Linux's | Every read trapped | With the shortcut for real descriptors |
|---|---|---|
| 8 C++ files, one machine of 4 cores | 0.98 | not run |
| 100 small C files, one machine of 2 cores | 1.45 | 1.17 |
| The same on four machines | 1.42 | 1.28 |

The largest cost was not placement. A job that holds the client's streams had all its reads trapped, those of header files too. The daemon and the agent used 1.6 s for 100 files, and 0.8 s when `make`'s streams were
`/dev/null`. The shortcut, which was made for pipes, removes most of that. The rest, 11 to 16 ms a file for three programs, has not been profiled. Four machines were 3.0 and 3.2 times as fast as one, where Linux
on the same cores was 3.0 and 2.6.

On an otherwise idle machine of 32 cores, at c23a40f, with `--files 64 600 --rounds 1`:

| Seconds | Linux, 4 cores | One machine | Linux, 32 cores | Eight machines |
|---|---|---|---|---|
| 64 C++ files | 65.8 | 68.2 (1.04 times) | 17.1 | 18.6 (3.7 times as fast as one) |
| 600 small C files | 10.7 | **19.7 (1.84 times)** | 2.2 | **7.8 (2.5 times as fast)** |

With only two C++ files for each core, Linux itself gained just 3.8 times, so that row cannot show the aim of five. The small files used 1.34 times Linux's processor time and left the four cores idle for 30% of the build.
So most of their loss is waiting. One small compilation is trapped about 160 times: 57 reads, 26 changes of a signal's action, 18 seeks, 12 writes and some 50 ptrace stops.
That would make 0.4 ms for each, far more than a trap costs alone, and where the rest goes has not been traced.

The benchmark's first count of processor time gave 0.02 of Linux's. Programs had become children of a zygote that ignores SIGCHLD, so nobody inherits their time. It now asks the job.
