# Mutexes that name their owner

**The problem.** `vp run blender -b` hung in 24 of 57 starts. PulseAudio makes priority-inheritance (PI) mutexes, and the word of such a mutex holds its owner's thread ID.
glibc stores the ID that we gave it, which for a first thread is the cluster PID. The kernel looks for a real thread of that number, finds none, and glibc then waits for ever.
A robust mutex has the same fault in silence: when its owner dies the kernel compares the word with the real ID, and passes it over. After a move, every thread has both faults.

## Priority inheritance

| Option | Trouble | |
|---|---|---|
| Fail the PI calls with `ENOSYS` | glibc then refuses to make such a mutex. PulseAudio falls back, but other programs abort | Reasoned only |
| Give threads their real IDs, and rewrite them in a move | The ID is also in glibc's thread record, in registers and in the program's own variables. A first thread's ID must equal its PID | Reasoned only |
| Keep the queue of waiters in the daemon | It has no atomic operation on a program's memory. Two daemons, or two jobs, that share a mutex would race. The queue would have to travel | Reasoned only |
| Use `FUTEX_TRYLOCK_PI` as the compare-and-swap | The kernel refuses it while a plain waiter sleeps on the word, and may attach to a stranger that has the number | Reasoned only |
| **Have the thread run a routine of ours in place of the call** | One more page in the program | Built |

The routine is some 70 instructions, in `calls/locks.cc`: compare-and-swap, and plain futex waits with the caller's own absolute deadline. It is mapped at the first PI call that has to wait or wake. It is ordinary memory,
so it is inherited by a fork and travels in a move, and a thread that is frozen inside it is like any other. The daemon keeps only its address, and checks the bytes there at each use.
A contended call costs one stop, and an uncontended lock costs nothing, as before.

What is given up: a waiter lends no priority, which matters only under real-time policies; an unlock wakes a waiter rather than handing the mutex to it; the kernel's detection of longer cycles of deadlock is gone;
and a mutex cannot be shared with a process outside vproc, which could not be done before either.

## Robust mutexes

The kernel already does all that is needed, if the word holds the real ID. So just before a thread ends, at `PTRACE_EVENT_EXIT`, we walk its list and put that ID in. We also clear the bit that marks an entry as PI,
since the kernel would wake none of our plain waiters for such an entry. An `exec` is treated the same way, and undone if it fails.

That stop would fall on every exit, and a mass Ctrl-C already pays for its stops. So it is asked for only once a mutex could have another user: when the process makes a thread or maps writable shared memory.
A program's own `exec` is now trapped, at one stop each; the one that starts it is not.

**A mistake on the way.** A thread stops there even when it has been killed with SIGKILL. The daemon's last act was to kill its programs and wait for them, and so it never ended. The fencing tests found that.

**An owner that dies unseen.** The last stop is missed if the agent dies with the program, and a test once hung on a very busy machine with such a word, for a cause that we did not trace. The word then names a dead process for ever.

| Option | Trouble | |
|---|---|---|
| Keep the agent alive until it has seen its programs end | The fence kills both with one signal of the kernel's, and an agent can be killed alone | Reasoned only |
| Have the spawner repair the words afterwards | The dead program's memory, and so its list, is gone | Reasoned only |
| **Let the waiter look** | A wait for a contended robust mutex is trapped | Built |

Such a wait is recognised in the filter: it is not private, and its value has the bit for waiters. After 250 ms the waiter asks the core about the owner. If that has ended, the thread runs five instructions of ours that mark the word as the kernel would have, with a compare-and-swap, since several may do so at once.
A program that only ever calls `pthread_mutex_trylock` makes no system call, and is not helped. Nor is a mutex whose owner was a later thread that had been moved.

## How it was checked

`tests/native/programs/mutexes.c` passes on plain Linux and in a job: hand-over, timeouts, four processes on one mutex, an owner that ends in each of five ways, and ten moves while mutexes are held, awaited and fought over.
`blender -b` then started and ended 50 times of 50.
