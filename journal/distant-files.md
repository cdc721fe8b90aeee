# Files and sockets of another node

**The problem.** A frame that is started as `render <scene >out &` runs on another node than the one that opened those files. There it holds a *proxy*, a real pipe whose reads and writes are trapped.
We ran 17 common programs on such a descriptor, beside plain Linux. Six differed. `perl -e 'print -s STDIN'` and `stat` gave wrong answers with status 0; `split -n`, `sync`, `pread` and `ftruncate` failed.
By reading we found a worse one: a read of more than 64 KiB came back short, as a pipe's may, so `dd bs=1M count=1` copied too little. Node.js gives its children socket pairs, and on their proxies `recv` gave `ENOTSOCK`.

| Option | Trouble | |
|---|---|---|
| Keep every such program beside its files | A shot with one log no longer spreads | Reasoned only |
| Open the file again by its path, and trap only the calls on its offset | Deleted and local files have no path. Nothing announces the last close of a regular file | Reasoned only |
| Make every call at the home | A mapping, a record lock and a passed descriptor cannot be made elsewhere | Built for the common calls |
| Move the program to the home at its first unusual call | Nearly every program calls `fstat` on its stdout. A tied program cannot go | Built for the rest |

So `fstat`, `pread`, `pwrite`, `ftruncate`, `fsync` and `F_GETFL` are requests to the home. For anything else the process is moved there, gets the real descriptor, and makes the call again. If it cannot go,
the call fails and `vp run` says why. A socket's proxy answers only the questions that runtimes ask at their start, or every child of Node.js that is itself Node.js or bash would come straight back.

**Half a truth is worse than none.** Once `fstat` says "regular file", programs take other paths. `xz` seeks over zeros unless the file has `O_APPEND`, and `git` maps its input. So the flags and the mapping had to be right in the same change.
The device and inode stay the proxy's, since `cp /dev/stdin x` compares them with what the path showed.

**Pipes had two such faults.** `tail -f log | head` never ended, since tail polls its output only for an error, and we held the proxy's other end open. We now ask the home four times a second during such a poll, and close our end when the reader has gone.
And `F_SETPIPE_SZ` promised a megabyte that no stream has, so a child that filled it before its parent read waited for ever. It now fails, as it does on Linux above the limit.

**What it costs.** The new traps are only in the filter of a program that starts with such a proxy, and of its descendants. `pread` and `mmap` are trapped only if one of the files is readable, so a frame with a log keeps them at the kernel's speed.
