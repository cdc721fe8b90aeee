# Real NFS, and imitations that tell the truth

**Problem.** Until 2262ee74, vproc had run only on imitations of NFS, and they cached no names. Its first run on Debian 12's kernel, with a real server and default options, gave wrong answers with status 0.

## What the first run found

Four machines, each with its own NFS client, in an emulated guest. The figures count failing runs.

| Fault | NFS 4.2 | NFS 3 |
|---|---|---|
| After `mv out kept; mkdir out`, a second pass overwrote 4 of 6 kept frames | 2/2 | 0/2 |
| After a save in Blender's manner, 4 of 6 frames read the old scene | 2/2 | 2/2 |
| A parent found 2 of 6 frames after `wait`, and `make` kept an old movie | 2/2 | 2/2 |
| A shell could not find its own file after a move | 2/2 | 2/2 |
| A drain lost a shell's removed open file. A move lost Python's on both | 0/2 | 2/2 |
| A frame got `ESTALE` when its script removed a temporary file | 4/4 | Not run |

It also found that a stalled scratch server held up every new job, that `vp jobs` did not name the stalled path, that the recipe for lost coordinators failed with `cgroup` set,
that a frame stuck on NFS kept a crashed node from restarting, and that no program with an eventfd moves on Linux 6.1. In all, 13 of 19 cases failed.

## The guest

`tests/debian` is that guest. It is emulated, since build machines often have no `/dev/kvm`.

| Option | Cost of each run, on three busy cores | Chosen |
|---|---|---|
| Boot the guest and its four machines every time | 80 s before the package is installed | No |
| Boot once, save the running guest, and wake a copy | A few seconds. The saved memory takes 640 MB | Yes |
| Copy the three programs in, with no package | Not measured. It would not test what users install | No |

A guest that is stopped before it is saved wakes stopped, so it is saved while it runs. One that has a 9p folder mounted cannot be saved, so it mounts that again when it wakes.
The machines have no udev. With it, each answered every device's events, and installing the package took 145 to 185 s in place of 45.

## Results

On 80d344cc, with NFS 4.2 and default options, 33 of the guest's 34 cases passed, each run once. Three guests took 13 minutes on eight cores.

- **`stalled-server` failed,** since `vp jobs` named no stalled path. It did name one on d03b73f8, and in a shortened run on 80d344cc. [The cause](#later) was found afterwards.
- A Blender shot went through a drain, and gave the pictures of one machine.
- NFS 3 with default options is refused. With `lookupcache=none`, 18 of the cases were run, and all passed but that same check.
- The third run of a frame made 254 requests for its imports and 24 for its textures, where 354 and 56 are allowed. The second runs made 454 and 524. Without vproc, a fourth made 54 and 1.

## Later

On d4ae3310, built at -O1, 31 of the guest's 38 cases were run once on NFS 4.2, and all passed, with the Blender shot and `stalled-server`. Three guests shared four cores of a loaded host, and one never saw its four nodes come up in 120 s.
The other seven passed on 401c77ed, and so all 38 did: `requests`, `pages-of-a-changed-file-are-dropped`, `open-files-are-exact-after-any-news`, and the changes after a lock, move, pipe and signal. NFS 3 was not run, but for its refusal.

- **The stalled path.** `vp jobs` shows a job's latest report, and that of a thread in a page fault had no path. With such a frame alone, ten listings of ten named none. It now names a file that the program has mapped from a server, as `stalled-page-fault` shows.
- **The second run's requests** are the kernel's. By `mountstats`, it makes one `GETATTR` for each file, and makes them without vproc too: 501 for the 500 textures, against 522 with it. The third run makes 1 and 22.
  We take it that the first read marks the file's time of access as stale. The limits are for the third run, which made 258 and 28 requests once [pages were dropped by version](bugs/files-700.md).

## The imitation

There were two, both on libfuse's interface of paths, and both with the caching of names switched off.

| Option | Verdict |
|---|---|
| Turn the kernel's FUSE caches on | By reasoning: `statx(AT_STATX_FORCE_SYNC)` on a folder refreshes no name there, so no fair fix could pass |
| Cache paths in the old programs | By reasoning: a stale name must lead to the old inode, as for the renamed folder, and a path cannot |
| One program on the interface of inodes, where the kernel keeps no names and the program's own cache decides | Chosen: `tests/rig/nfs_like.cc` |

On 2262ee74 it gives what real NFS gave in `parent-reads-after-wait`: a new file is missing, a removed one exists, a written one is empty, a backed-up one is old and an open one has not grown, while `ls`, globs,
and rewritten and replaced files are right. The cases `*-on-nfs` are run on both, from the same files.

Where it differs from NFS:
- It trusts everything for a full minute, where NFS begins with 3 s for files and 30 s for folders.
- A refusal of permission fetches the attributes again, so a stale mode shows only when it allows too much.
- `/proc` shows a removed open file as deleted, and not as `.nfs*`.
- FUSE tells of a last close late, so a lock that does not wait, and the removal of an open file, take 0.1 s to be sure.
- It holds a descriptor for each inode that the kernel remembers.

## On both versions, and with the faster paths

The host was busy throughout, and most guests ran at the lowest priority.

| Build | Mounts | Cases | Failed |
|---|---|--:|---|
| 1c6d9aaa | NFS 4.2, and 3 with `lookupcache=none` | 38 | `requests`, `open-files-are-exact-after-any-news` |
| 82ac47e1, at -O1. Seven cases ran on it as it was just before a rebase | NFS 4.2 | 38 | The same two |
| 814ce3a6, at -O1 | NFS 4.2 | `requests`, `one-log`, `make`, `move` | `move`: two moves gave 75, in a guest five times slower than usual. The program's results were right, and the case passed in a second guest |

**`open-files-are-exact-after-any-news`** ran out of its 200 s four times, after 14 to 17 right answers of 18. It passed on 1c6d9aaa with cores to spare, and on 814ce3a6 in a copy with more time. No answer was ever wrong, and its limit is unchanged.
A copy that timed each step found no long wait. The case starts Python 32 times under `need`, and each stop of a traced program is dear under emulation. The host's speed varied, so compare the ratios. Each is of one run on NFS 4.2.

| Build | Plain Linux, s | As a job, s | Ratio |
|---|--:|--:|--:|
| 5b4ec642 | 26 | 144 | 5.5 |
| 7dcc17a7, at -O1: cheaper stops and starts | 13 | 67 | 5.1 |
| About 76feed19, at -O1: also pumps, and [fewer stops for files](own-files.md#fstat) | 10 | 39 | 3.7 |

The case itself passed on the last of those, in 102 s for all its parts, on a busy host. NFS 3 was not run again.

**`requests`** allows a warm frame 56 for its textures. It failed for three reasons in turn.

| Requests | Cause | Now |
|--:|---|---|
| 729 | **A real bug.** An idle spawner exited, and took the table of [dropped versions](bugs/files-700.md) with it, so the next frame read every file again. We first blamed the slow guest. A trace showed `fadvise` in just those repeats that had a new spawner | Mended by 0ac85043 |
| 59, 64 | The history's scribe was on the measured machine, and makes about 30 requests for each job | The frame runs on a machine with no coordinator |
| 230 | We take the 202 extra for returns of the delegations of the 201 files that the frames before had read. Other runs showed such returns, but this one was not counted by kind | Those do not count |

On 814ce3a6 it passed twice, with 258 requests for the imports and 28 for the textures.

## With marks, pumps and files that are handed over

Each was run once, at -O1, on four cores, by someone who wrote none of those changes.

| Build | Mounts | Cases | Failed |
|---|---|---|---|
| 76648d68 | NFS 4.2, and 3 with `lookupcache=none` | All 39, in two guests | None. A warm frame on 4.2 made 258 requests for its imports, and 28 for its textures |
| 2c2ee7e7 | NFS 4.2 | `child-reads-new-scene`, `lasting-work`, `make`, `one-log`, `program-starts-by-fresh-names`, `shot`, `skip-existing-frames` | None |

## Before 0.3.0

All 40 cases ran once on d7da199c, in three guests, on NFS 4.2 and on 3 with `lookupcache=none`. **36 passed.** The host was busy with other tests. The four others were not run again, so their causes are not shown.

| Case | What was seen |
|---|---|
| `receipts` | On 4.2, "node 1 is not answering", and status 137. On NFS 3 it ran out of its 200 s, as did its control |
| `program-starts-by-fresh-names` | One part on NFS 3 gave 137, with no output |
| `open-files-are-exact-after-any-news` | One part on NFS 3 gave 137, after 6 right answers of 18 |
| `requests` | A warm frame's imports on 4.2 made 381 requests, where 354 are allowed and earlier builds made 258. Its textures made 34, of 56 |

The cases' `timeout -k` gives 137 to a client that has not ended 10 s after its limit. The first three ended within seven minutes of each other, which suggests starved guests, but a hang is not ruled out. No job gave a wrong answer with status 0.
