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

**Open.** A robust mutex in a file can stay locked for ever when its owner dies with its node.
The cases `lock-gets-a-mutex-whose-moved-thread-died-with-its-node` and `trylock-gets-a-mutex-whose-owner-died-with-its-node` ask for the right result, and are expected to fail.
