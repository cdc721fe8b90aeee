// Sets up every kind of state that a move carries, and checks it when stdin ends.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>

#include "check.h"

enum { page = 4096, heap_size = 3 << 20 };
static atomic_int finishing;
static volatile sig_atomic_t ticks, on_own_stack;
static char signal_stack[64 << 10];
static pthread_mutex_t lock = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_cond_t finished = PTHREAD_COND_INITIALIZER;

static void handle(int signal) {
  char local;
  if (signal == SIGALRM) ++ticks;
  if (signal == SIGUSR2) on_own_stack = &local > signal_stack && &local < signal_stack + sizeof signal_stack;
}

// Keeps a sum in a floating-point register and another in an integer one.
static void* compute(void* unused) {
  const pid_t id = gettid();
  double real = 0;
  long whole = 0;
  for (; !finishing; ++whole) real += 1;
  CHECK(real == whole && gettid() == id);
  return unused;
}

static void* wait_on_condition(void* unused) {
  cpu_set_t one, now;
  CPU_ZERO(&one);
  CPU_SET(sched_getcpu(), &one);
  CHECK(sched_setaffinity(0, sizeof one, &one) == 0);
  CHECK(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}) == 0);
  CHECK(pthread_mutex_lock(&lock) == 0);
  while (!finishing) pthread_cond_wait(&finished, &lock);
  CHECK(pthread_mutex_unlock(&lock) == 0);
  CHECK(sched_getaffinity(0, sizeof now, &now) == 0 && CPU_EQUAL(&one, &now));
  CHECK(sched_getscheduler(0) == SCHED_BATCH);
  return unused;
}

static void* wait_for_signal(void* wanted) {
  siginfo_t info;
  CHECK(sigwaitinfo(wanted, &info) == SIGRTMIN && info.si_pid == getpid());
  return NULL;
}

static int deepen_stack(int depth) {
  volatile char frame[page] = {1};
  return depth == 0 ? 0 : deepen_stack(depth - 1) + frame[0];
}

static double seconds_on(clockid_t clock) {
  struct timespec time;
  CHECK(clock_gettime(clock, &time) == 0);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(void) {
  const pid_t pid = getpid();
  char folder[] = "state-XXXXXX", before[page], after[page], text[8] = "";
  CHECK(mkdtemp(folder) && chdir(folder) == 0 && getcwd(before, page));
  umask(027);
  CHECK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 200}) == 0);

  const int file = open("file", O_RDWR | O_CREAT | O_CLOEXEC, 0600), twin = dup2(file, 50);
  int own_pipe[2];
  CHECK(write(file, "abcdef", 6) == 6 && lseek(file, 2, SEEK_SET) == 2);
  CHECK(pipe2(own_pipe, O_NONBLOCK) == 0 && write(own_pipe[1], "kept", 4) == 4);

  unsigned char* heap = malloc(heap_size);
  for (int i = 0; i < heap_size; ++i) heap[i] = i % 251;
  char* hidden = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  hidden[0] = 'X';
  CHECK(mprotect(hidden, page, PROT_NONE) == 0);

  char* secret = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *secret = 1;
  CHECK(madvise(secret, page, MADV_WIPEONFORK) == 0 && mlock(secret, page) == 0);

  sigset_t blocked, awaited, pending;
  sigemptyset(&awaited), sigaddset(&awaited, SIGRTMIN);
  blocked = awaited, sigaddset(&blocked, SIGUSR2), sigaddset(&blocked, SIGALRM);
  const struct sigaction action = {.sa_handler = handle, .sa_flags = SA_ONSTACK | SA_RESTART};
  CHECK(sigaction(SIGUSR2, &action, NULL) == 0 && sigaction(SIGALRM, &action, NULL) == 0);
  CHECK(sigaltstack(&(stack_t){signal_stack, 0, sizeof signal_stack}, NULL) == 0);
  CHECK(sigprocmask(SIG_BLOCK, &blocked, NULL) == 0 && kill(pid, SIGUSR2) == 0);

  pthread_t threads[3];
  CHECK(pthread_create(&threads[0], NULL, compute, NULL) == 0);
  CHECK(pthread_create(&threads[1], NULL, wait_on_condition, NULL) == 0);
  CHECK(pthread_create(&threads[2], NULL, wait_for_signal, &awaited) == 0);
  sigdelset(&blocked, SIGALRM);
  CHECK(sigprocmask(SIG_SETMASK, &blocked, NULL) == 0);
  CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 20000}, {0, 20000}}, NULL) == 0);
  const void* brk = sbrk(0);

  clockid_t by_name;
  CHECK(pthread_getcpuclockid(pthread_self(), &by_name) == 0);
  while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < 0.2) continue;
  const clock_t used = clock();

  announce(pid);
  await_end_of_input();

  CHECK(clock() >= used && seconds_on(CLOCK_THREAD_CPUTIME_ID) >= 0.2 && seconds_on(by_name) >= 0.2);
  for (const int seen = ticks; ticks == seen;) pause();
  CHECK(pthread_mutex_lock(&lock) == 0);
  finishing = 1;
  CHECK(pthread_cond_signal(&finished) == 0 && pthread_mutex_unlock(&lock) == 0);
  CHECK(pthread_kill(threads[2], SIGRTMIN) == 0);
  for (int i = 0; i < 3; ++i) CHECK(pthread_join(threads[i], NULL) == 0);

  CHECK(sigpending(&pending) == 0 && sigismember(&pending, SIGUSR2) && !on_own_stack);
  CHECK(sigprocmask(SIG_UNBLOCK, &blocked, NULL) == 0 && on_own_stack);

  CHECK(sbrk(0) == brk && sbrk(page) == brk && deepen_stack(1000) == 1000);
  for (int i = 0; i < heap_size; ++i) CHECK(heap[i] == i % 251);
  CHECK(mprotect(hidden, page, PROT_READ) == 0 && strcmp(hidden, "Xbcdef") == 0);

  FAILS(madvise(secret, page, MADV_DONTNEED), EINVAL);  // Since it is locked.
  int status;
  if (fork() == 0) _exit(*secret);
  CHECK(*secret == 1 && wait(&status) > 0 && status == 0 && sched_getscheduler(0) == SCHED_OTHER);

  CHECK(read(file, text, 2) == 2 && read(twin, text + 2, 2) == 2 && strcmp(text, "cdef") == 0);
  CHECK(fcntl(file, F_GETFD) == FD_CLOEXEC && fcntl(twin, F_GETFD) == 0);
  CHECK(read(own_pipe[0], text, 7) == 4 && strcmp(text, "kept") == 0);
  FAILS(read(own_pipe[0], text, 1), EAGAIN);

  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur == 100 && limit.rlim_max == 200);
  CHECK(getpid() == pid && umask(0) == 027 && getcwd(after, page) && strcmp(before, after) == 0);
  puts("ok");
}
