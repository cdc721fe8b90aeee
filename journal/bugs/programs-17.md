# programs-17: `pthread_mutex_trylock` never gets a mutex whose owner died with its node

**A stated limit, and no fix.** Three ways were considered, and none was built.

- The kernel marks a dying thread's mutexes only if they bear its real ID, and a cluster PID is above any that Linux can give.
- A survivor cannot mark them for it: the fence has the kernel kill the agent and its programs in one instant, and their lists go with their memory. Letting them outlive the daemon would weaken promise 5.
- `trylock` makes no system call, so the taker's agent sees nothing. It would have to search the taker's shared memory for what looks like a mutex, and write there, where a wrong guess destroys data.

**Found by** an independent review of version 0.2.0 (f0d7619).

`pthread_mutex_lock` and `pthread_mutex_timedlock` do get the mutex, unless its owner was a later thread that had been moved. That thread's ID then names nothing that the waiter could ask about. This is also K42.

A node's failure stands for a machine's. When Linux loses power, a robust mutex in a file stays locked in just this way, since no kernel is left to mark it. The processes that share a mutex are tied to one machine,
so with one node on each they all die together, and only one that opens the file afterwards can meet it. The owner's job says that node failure killed it, and nobody is ever given the mutex as if it were sound.
The cases `trylock-never-takes-a-mutex-for-sound-whose-owner-died-with-its-node` and `lock-never-takes-a-mutex-for-sound-whose-moved-thread-died-with-its-node` assert that.

**Mended, where the machine lives on.** The second argument above was too quick. The lists die with the programs, but a survivor needs only the files and the IDs.
Each agent keeps a *will* in a memfd of the spawner's: the named files that each program has mapped for writing, and those of its threads' IDs that are not the real ones (`native/process/will.h`).
A frozen program is left out, since its copy may come to hold a mutex under the same ID. When an agent dies with a will, the spawner kills its group, and then a child of the job's user searches those files.
It marks what has glibc's layout of a robust mutex and bears one of those IDs, and wakes a waiter. Unlike a taker's search, that touches only files which the dead could write, and only their own IDs.

**Tests.** `lock-gets-a-mutex-whose-moved-thread-died-with-its-node` and `trylock-gets-a-mutex-whose-owner-died-with-its-node`.

**Cost.** One descriptor for each agent, and a small write when such a program starts, maps, moves or ends. After an agent's death its mapped files are read once, for at most 5 s.

At first the spawner's exit waited for that search, which delayed the report of the node's death (streams-3507, `dead-daemon-is-reported-at-once-though-its-program-had-mapped-large-files`). The search now outlives it.

**Not built.** A waiter could take an ID that no thread has for dead, but would then rob a living owner in another PID namespace. A hardware watchpoint on `list_op_pending` would show each `trylock`, at four stops for each use of any robust mutex.

**Open,** with the case `robust-mutex-in-a-renamed-file-outlives-its-owners-node`. The mutex stays locked if the machine or the spawner dies too, if the package's `vpd-clean-up` kills the search first, or if that takes over 5 s.
So it does for an owner in mid-move or in a PID namespace, and in a renamed file (streams-3506) or a program's 65th.
