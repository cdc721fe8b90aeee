// Mutexes that hold their owner's thread ID: those that inherit priority, and robust ones.
// With an argument it is to be moved, while it holds some and fights over others, until its input ends.
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

enum { inherits = 1, robust = 2, shared = 4, contenders = 4 };

struct Guarded {
  pthread_mutex_t mutex;
  long count;
};

static struct Guarded* make(int kind) {
  const int sharing = kind & shared ? MAP_SHARED : MAP_PRIVATE;
  struct Guarded* made = mmap(NULL, sizeof *made, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t how;
  pthread_mutexattr_init(&how);
  pthread_mutexattr_settype(&how, PTHREAD_MUTEX_ERRORCHECK);
  if (kind & inherits) pthread_mutexattr_setprotocol(&how, PTHREAD_PRIO_INHERIT);
  if (kind & robust) pthread_mutexattr_setrobust(&how, PTHREAD_MUTEX_ROBUST);
  if (kind & shared) pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
  CHECK(pthread_mutex_init(&made->mutex, &how) == 0);
  return made;
}

static pthread_t start(void* (*run)(void*), void* argument) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, run, argument) == 0);
  return thread;
}

static long join(pthread_t thread) {
  void* result;
  CHECK(pthread_join(thread, &result) == 0);
  return (long)result;
}

static void await_waiter(struct Guarded* guarded) {
  while ((*(volatile int*)&guarded->mutex & FUTEX_WAITERS) == 0) usleep(1000);
  usleep(20000);
}

// Gives what the lock returned.
static void* take_turn(void* argument) {
  struct Guarded* guarded = argument;
  const long result = pthread_mutex_lock(&guarded->mutex);
  if (result == EOWNERDEAD) CHECK(pthread_mutex_consistent(&guarded->mutex) == 0);
  const long before = guarded->count;
  sched_yield();
  guarded->count = before + 1;
  CHECK(pthread_mutex_unlock(&guarded->mutex) == 0);
  return (void*)result;
}

static struct timespec soon(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  time.tv_nsec += 20000000;
  time.tv_sec += time.tv_nsec / 1000000000;
  time.tv_nsec %= 1000000000;
  return time;
}

static void* fail_to_take(void* mutex) {
  CHECK(pthread_mutex_trylock(mutex) == EBUSY && pthread_mutex_unlock(mutex) == EPERM);
  struct timespec deadline = soon(CLOCK_REALTIME);
  CHECK(pthread_mutex_timedlock(mutex, &deadline) == ETIMEDOUT);
  deadline = soon(CLOCK_MONOTONIC);
  const int result = pthread_mutex_clocklock(mutex, CLOCK_MONOTONIC, &deadline);
  CHECK(result == ETIMEDOUT || result == EINVAL);  // Linux 5.13 lacks this clock.
  return NULL;
}

static void nothing(int signal) { (void)signal; }

static void is_handed_over(int kind) {
  struct Guarded* guarded = make(kind);
  CHECK(pthread_mutex_lock(&guarded->mutex) == 0 && pthread_mutex_lock(&guarded->mutex) == EDEADLK);
  join(start(fail_to_take, &guarded->mutex));
  const pthread_t waiter = start(take_turn, guarded);
  await_waiter(guarded);
  CHECK(pthread_kill(waiter, SIGUSR1) == 0 && usleep(20000) == 0 && guarded->count == 0);
  CHECK(pthread_mutex_unlock(&guarded->mutex) == 0 && join(waiter) == 0 && guarded->count == 1);
}

static atomic_int may_end;

static void* contend(void* guarded) {
  long turns = 0;
  for (; turns < 200 || !may_end; ++turns) CHECK(take_turn(guarded) == 0);
  return (void*)turns;
}

static void keeps_processes_apart(int kind) {
  struct Guarded* guarded = make(kind);
  for (int i = 0; i < contenders; ++i) {
    if (fork() == 0) _exit(contend(guarded) != (void*)200);
  }
  for (int status; wait(&status) > 0;) CHECK(status == 0);
  CHECK(guarded->count == contenders * 200);
}

static void* die_holding(void* argument) {
  struct Guarded* guarded = argument;
  CHECK(pthread_mutex_lock(&guarded->mutex) == 0);
  await_waiter(guarded);
  while (!may_end) usleep(1000);
  return NULL;
}

static void await_owner(struct Guarded* guarded) {
  while (*(volatile int*)&guarded->mutex == 0) usleep(1000);
}

static void outlives_a_process(int kind) {
  for (int way = 0; way < 4; ++way) {
    struct Guarded* guarded = make(kind);
    const pid_t child = fork();
    if (child == 0) {
      die_holding(guarded);
      FAILS(execl("/nowhere", "nowhere", NULL), ENOENT);
      CHECK(pthread_mutex_lock(&guarded->mutex) == EDEADLK);
      if (way == 0) raise(SIGKILL);
      if (way == 1) raise(SIGTERM);
      if (way == 2) execlp("sleep", "sleep", "600", NULL);
      _exit(0);
    }
    await_owner(guarded);
    CHECK((long)take_turn(guarded) == EOWNERDEAD && take_turn(guarded) == 0);
    int status;
    CHECK(kill(child, SIGKILL) == 0 && waitpid(child, &status, 0) == child && WEXITSTATUS(status) == 0);
  }
}

static void* outlive_first_thread(void* guarded) { _exit((long)take_turn(guarded) != EOWNERDEAD); }

static void outlives_the_first_thread(int kind) {
  if (fork() == 0) {
    struct Guarded* guarded = make(kind);
    CHECK(pthread_mutex_lock(&guarded->mutex) == 0);
    start(outlive_first_thread, guarded);
    await_waiter(guarded);
    pthread_exit(NULL);
  }
  int status;
  CHECK(wait(&status) > 0 && status == 0);
}

static int condition, requeued_to;

static void* await_requeue(void* unused) {
  CHECK(syscall(SYS_futex, &condition, FUTEX_WAIT_REQUEUE_PI_PRIVATE, 0, NULL, &requeued_to, 0) == 0);
  CHECK((requeued_to & FUTEX_TID_MASK) == gettid());
  CHECK(syscall(SYS_futex, &requeued_to, FUTEX_UNLOCK_PI_PRIVATE) == 0);
  return unused;
}

static void is_given_to_the_waiters_of_a_condition(void) {
  const pthread_t waiters[] = {start(await_requeue, NULL), start(await_requeue, NULL)};
  for (long woken = 0; woken < 2; usleep(20000)) {
    const long more =
        syscall(SYS_futex, &condition, FUTEX_CMP_REQUEUE_PI_PRIVATE, 1, 0x7fffffffL, &requeued_to, 0);
    CHECK(more >= 0);
    woken += more;
  }
  join(waiters[0]);
  join(waiters[1]);
}

// While `meanwhile` runs, one mutex is held by the first thread, one by a thread that will die, and one is
// fought over.
static void stays_right(int kind, void (*meanwhile)(void)) {
  struct Guarded *held = make(kind), *doomed = make(kind | robust), *busy = make(kind);
  may_end = 0;
  CHECK(pthread_mutex_lock(&held->mutex) == 0);
  const pthread_t waiter = start(take_turn, held), owner = start(die_holding, doomed);
  await_owner(doomed);
  const pthread_t heir = start(take_turn, doomed);
  pthread_t threads[contenders];
  for (int i = 0; i < contenders; ++i) threads[i] = start(contend, busy);
  await_waiter(held);
  if (meanwhile != NULL) meanwhile();
  may_end = 1;
  long turns = 0;
  for (int i = 0; i < contenders; ++i) turns += join(threads[i]);
  CHECK(busy->count == turns && held->count == 0 && join(owner) == 0 && join(heir) == EOWNERDEAD);
  CHECK(pthread_mutex_unlock(&held->mutex) == 0 && join(waiter) == 0);
}

static void be_moved(void) {
  announce(getpid());
  await_end_of_input();
}

int main(int count, char** arguments) {
  if (count > 1) stays_right(atoi(arguments[1]), be_moved);
  may_end = 1;
  signal(SIGUSR1, nothing);
  // First, while no thread has been made.
  outlives_a_process(robust | shared);
  outlives_a_process(robust | shared | inherits);
  for (int kind = inherits; kind <= (inherits | robust); ++kind) {
    is_handed_over(kind);
    keeps_processes_apart(kind | shared);
    stays_right(kind, NULL);
    outlives_the_first_thread(kind | robust);
  }
  is_given_to_the_waiters_of_a_condition();
  puts("ok");
}
