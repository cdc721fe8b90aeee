# Shared folders are declared

## The problem

Nobody said which mounts a farm has, so vproc inferred it three times over. Nodes gossiped their mounts to a coordinator. They voted on the inode of `scratch`. And each job's record kept two lists of mounts,
which a next attempt tested by prefix, with timeouts of two minutes. A bare mount point, a nested mount and the file server's own disk look alike to all three, so each mend picked one reading:
testing the mend of operator-5201 found operator-6200, -6202 and -6209. A review counted 32 bugs of this family since 0.3.0, of which seven were open, in about 400 lines.

## The rule

The operator declares the folders, and each has a marker with a random number. A node takes work only while it has seen them all. Jobs then need no lists: whichever node takes an attempt has the folders.
The gossip, the vote, the lists, and the comparison's third source of answers are deleted.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where declarations live | Among the farm's settings, so one command reaches every node. A plan seeds them | Only in each `vpd.toml`: an upgrade would edit every machine, and one with an old file would work without the new folder |
| How a node stops and starts working | `takes_work` changes within an incarnation, by a digest in the heartbeat | To restart the daemon, as for `scratch` before: unmounting a retired project everywhere would have ended every job. To drain: a drain is the operator's, and moves work that needs no moving |
| When a folder is newly declared | Workers go on until they find that they lack it | To stop all until each has looked: a view for every node, and a pause for the whole farm |
| What a joiner knows | Its plan's seeds. If those are still the farm's, it joins as a worker at once. Otherwise it takes one more view | To read the store first: the daemon would answer nobody while etcd is away |
| A mount that goes under a running frame | The agent refuses calls below the bare folder, and fails the job | The review's private bind in each agent. It would also keep a dead mount that the operator has replaced, for the job's life, and binding a nested mount waits for the outer server |
| A read-only folder | Its own inode, on a network mount | The review's "name an existing file": one more option, and the file may be removed. Two exports whose tops have one inode are not told apart |
| `scratch` on a machine's own disk | Marked only if all may write it | To mark whatever is there: a plan would mark a bare mount point |

Membership used `takes_work` to decide whether a farm may be founded again. That now goes by `is_meant_to_work`, which is as constant as the other was.

A machine that lacks one project's mount is lost to all projects, unless that entry has a tag. That is the price.

## The file server as a worker

A node that has a declared folder on its own disk, while others mount it, takes no work. On FUSE, which gives no birth, a file is known by the marker of its device's folder and its inode.
So these were deleted: the eight guesses at the folder that a machine exports, the names of mapped files on a machine's own disk, and the traps on `mprotect` and `mremap`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A mapping for reading, of a descriptor that can write | It counts as writable at once. With a lock it is refused, and the job goes on, since SQLite then reads instead | To trap `mprotect`: it slowed allocators five times ([chance-4604](bugs/chance-4604.md)), and one missed `mmap` lost a picture's part ([chance-7101](bugs/chance-7101.md)) |
| A worker that serves an *ignored* mount | Its jobs count as outside the farm there. Logs are still matched, by inode and path | To find such workers by the inode of each mount's top: every ext4 disk has the same, and a user's own mount could keep a machine from work |

## What NFS does not promise

With `softreval`, which `softerr` implies, `__nfs_revalidate_inode` takes a timeout for success, so a forced `statx` may prove nothing. Both are refused, and the farm's `/tmp` is mounted `hard`.

An NFS 4 server whose change attribute is only `ctime` can miss a second change in one tick, as NFS 3 does. The client does not show which kind it has: `/proc/self/mountstats` says only that the server reports the kind.
A probe would need two mounts and three round trips within one tick. So [the operator says it](bugs/mounts-7101.md).

## inotify

The review would refuse every watch on a shared mount. Watches are kept, since a missed change fails the job. Only those whose misses failed no job are refused: on `/tmp` itself, and on a hidden path by a program with threads.
