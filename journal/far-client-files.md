# `vp run render >log` on another machine

**Problem.** That took [44 times Linux's time in bulk, and 97 in lines](cost-to-programs.md). The target is 4. **It is missed, and nothing below is in the release.**

## The roofline

Writes to files wait, and only the client has this file's offset. So each write goes from the program to its agent, its daemon, the client's daemon and the client, and back: eight wake-ups.
Bare processes that pass ten bytes along Unix sockets and back took 82 µs for such a chain of four links, 37 for two and 15 for one. We took about 350 on the same cores.

Linux runs the row's 5,000 lines in 30 ms there. So perfect relays would give a ratio of 15, an agent with its own connection to the client 7, and no network is in those. No design that makes a round trip for each write reaches 4.

## Designs without one

| Design | Verdict |
|---|---|
| Write behind, as to a pipe ([patch](paths/client-file-behind.patch)) | Built, and 2 to 8 times Linux's time. But a program is told of success before the file can refuse, so `cat part && rm part` can lose both if the disk fills during its last writes. That is reasoned: our two cases on it pass with the patch |
| Lend the file to its only writer, which opens it by its path | Reasoned only. The client cannot know that nobody else has its opening, as under `xargs -P` or `sudo`, and such writers would be overwritten. So would `vp`'s own messages after `2>&1`. It does nothing for the client's own disk |
| The same, but first move the offset past a range | Another writer then leaves a gap of zeros. Reasoned only |
| Write behind, and stop the program at every other call until the client has answered | It suits only programs that do nothing but write, as these rows do, and a crash still loses writes that had returned. Reasoned only |

`>>log` on a file server has no offset to share. The job opens it itself, and it is [handed to its only writer](own-files.md). So is `>log` inside the job.

## Times

The benchmark's rows have the log in the shared folder, with the client on its server. [More rows](paths/client-file-rows.patch) put it on the client's own disk, and on the imitation of NFS.
These are ms on another machine, with the ratio to Linux in brackets. They are medians of three at -O1, on four cores of a busy host. The builds ran one after another while its load fell, which may flatter the second column.

| | As released | No wish | Written behind |
|---|--:|--:|--:|
| Bulk, shared folder | 2,444 (49) | 1,277 (27) | 257 (5.4) |
| own disk | 1,718 (37) | 1,295 (30) | 252 (5.7) |
| NFS | 4,138 (31) | 2,369 (15) | 372 (2.5) |
| Lines, shared folder | 1,877 (66) | 1,577 (49) | 248 (7.8) |
| own disk | 1,692 (57) | 1,517 (49) | 223 (7.5) |
| NFS | 3,730 (28) | 2,780 (21) | 252 (2.0) |

Two small changes keep the contract, and came too late for the release's checks.

- [No wish](paths/no-wish-for-a-file.patch). Before most writes the agent asks its daemon for leave to write behind, which a file never gets. With the patch, 14 cases on the client's files pass.
- [An ended job holds no log](paths/log-of-an-ended-job.patch). The rows with `>>log` on NFS took either 1.5 times Linux's time or 25 to 42. A job that has ended counts as a user of its log for up to half a second, and the next job to open it keeps that count alive. The log is then never handed over.
  Four runs of `seq 500000`, each just after another job, took 968, 890, 100 and 947 ms, and with the patch 126, 121, 131 and 118. With it, 51 cases on logs pass. Nor is a log handed over while the job's shell still has it, as under `vp run -c 'need render' >>log`.
