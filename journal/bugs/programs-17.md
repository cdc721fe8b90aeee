# programs-17: `pthread_mutex_trylock` never gets a mutex whose owner died with its node

**Still open.** `trylock-gets-a-mutex-whose-owner-died-with-its-node` fails. Three ways were considered, and none was built.

- The kernel marks a dying thread's mutexes only if they bear its real ID, and a cluster PID is above any that Linux can give.
- A survivor cannot mark them for it: the fence has the kernel kill the agent and its programs in one instant, and their lists go with their memory. Letting them outlive the daemon would weaken promise 5.
- `trylock` makes no system call, so the taker's agent sees nothing. It would have to search the taker's shared memory for what looks like a mutex, and write there, where a wrong guess destroys data.

**Found by** an independent review of version 0.2.0 (f0d7619).

`pthread_mutex_lock` and `pthread_mutex_timedlock` do get the mutex, unless its owner was a later thread that had been moved. That thread's ID then names nothing that the waiter could ask about: `lock-gets-a-mutex-whose-moved-thread-died-with-its-node`. This is also K42.

A user sees: `pthread_mutex_trylock` never gets a robust shared mutex whose owner died with its node, nor does `pthread_mutex_lock` if that owner was a later thread that had been moved.
