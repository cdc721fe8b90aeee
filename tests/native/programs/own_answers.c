// Asks for its ID and signals itself so often that it comes to do both without its agent. Nothing may change
// but the speed. With an argument, it goes on until stdin ends, and counts the SIGUSR1s of others too.
#include <execinfo.h>
#include <poll.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <xmmintrin.h>

#include "check.h"

enum { often = 300 };
static pid_t self;
static volatile sig_atomic_t own, others, code, is_on_own_stack, is_blocked, frames;
static char signal_stack[64 << 10];
static sigjmp_buf escape;
static atomic_int finishing;

static void count(int signal, siginfo_t* info, void* context) {
  sigset_t mask;
  CHECK(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && info->si_signo == signal && info->si_uid == getuid());
  CHECK(_MM_GET_ROUNDING_MODE() == _MM_ROUND_NEAREST &&
        !sigismember(&((ucontext_t*)context)->uc_sigmask, signal));
  if (info->si_pid != self) return (void)++others;
  is_blocked = sigismember(&mask, signal) + 2 * sigismember(&mask, SIGWINCH);
  is_on_own_stack = (size_t)((char*)&mask - signal_stack) < sizeof signal_stack;
  code = info->si_code;
  ++own;
}

static void handle(int signal, void (*handler)(int, siginfo_t*, void*), int flags) {
  struct sigaction action = {.sa_sigaction = handler, .sa_flags = SA_SIGINFO | SA_RESTART | flags};
  sigaddset(&action.sa_mask, SIGWINCH);
  CHECK(sigaction(signal, &action, NULL) == 0);
}

static void ask_and_signal(int times) {
  _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
  for (int i = 0; i < times; ++i) {
    const int before = own;
    CHECK(getpid() == self && syscall(SYS_getpid) == self && gettid() == self &&
          syscall(SYS_getuid) == getuid());
    CHECK(kill(self, SIGUSR1) == 0 && own == before + 1 && code == SI_USER && is_blocked == 3);
    CHECK(raise(SIGUSR1) == 0 && own == before + 2 && code == SI_TKILL &&
          _MM_GET_ROUNDING_MODE() == _MM_ROUND_UP);
  }
}

static long switches(void) {
  struct rusage used;
  CHECK(getrusage(RUSAGE_SELF, &used) == 0);
  return used.ru_nvcsw;
}

static void children_have_their_own_ids(void) {
  int status;
  pid_t child = fork();
  if (child == 0) {
    CHECK(getpid() != self && kill(self, 0) == 0);
    self = getpid();
    ask_and_signal(often);
    _exit(0);
  }
  CHECK(waitpid(child, &status, 0) == child && status == 0);
  ask_and_signal(often);
  static volatile pid_t seen;
  child = vfork();
  if (child == 0) {
    for (int i = 0; i < often; ++i) seen = getpid();
    _exit(0);
  }
  CHECK(seen == child && getpid() == self && wait(NULL) == child);
}

static void* ask_in_thread(void* unused) {
  while (!finishing) CHECK(getpid() == self && gettid() != self);
  return unused;
}

static void threads_ask_while_one_forks(void) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, ask_in_thread, NULL) == 0);
  for (int i = 0, status; i < 10; ++i) {
    for (int j = 0; j < often; ++j) CHECK(getpid() == self);
    if (fork() == 0) _exit(getpid() == self);
    CHECK(wait(&status) > 0 && status == 0);
  }
  finishing = 1;
  CHECK(pthread_join(thread, NULL) == 0);
}

static void unwind(int signal, siginfo_t* info, void* context) {
  void* addresses[64];
  frames = backtrace(addresses, 64);
  if (signal == info->si_signo) sigaddset(&((ucontext_t*)context)->uc_sigmask, SIGURG);
}

static void leave(int signal, siginfo_t* info, void* context) {
  siglongjmp(escape, signal + !info + !context);
}

static __attribute__((noinline)) int depth_of_handler(void) {
  handle(SIGUSR2, unwind, 0);
  CHECK(kill(self, SIGUSR2) == 0);
  return frames;
}

static void every_kind_of_handler_works(int depth) {
  sigset_t mask, one;
  sigemptyset(&one), sigaddset(&one, SIGURG);
  CHECK(sigprocmask(SIG_UNBLOCK, &one, NULL) == 0 && depth_of_handler() >= depth);
  CHECK(sigprocmask(SIG_UNBLOCK, &one, &mask) == 0 && sigismember(&mask, SIGURG));
  handle(SIGUSR2, count, SA_NODEFER | SA_ONSTACK);
  CHECK(raise(SIGUSR2) == 0 && is_blocked == 2 && !is_on_own_stack);
  CHECK(sigaltstack(&(stack_t){signal_stack, 0, sizeof signal_stack}, NULL) == 0 && raise(SIGUSR2) == 0 &&
        is_on_own_stack);
  handle(SIGUSR2, count, SA_RESETHAND);
  CHECK(raise(SIGUSR2) == 0 && signal(SIGUSR2, SIG_IGN) == SIG_DFL && raise(SIGUSR2) == 0);
  const int before = own;
  sigaddset(&one, SIGUSR1);
  CHECK(sigprocmask(SIG_BLOCK, &one, NULL) == 0 && kill(self, SIGUSR1) == 0 && own == before);
  CHECK(sigprocmask(SIG_UNBLOCK, &one, &mask) == 0 && own == before + 1 && !sigismember(&mask, SIGWINCH));
  FAILS(kill(self, 99), EINVAL);
  handle(SIGUSR2, leave, 0);
  if (sigsetjmp(escape, 1) == 0) CHECK(raise(SIGUSR2) == -2);
}

int main(int words, char** word) {
  self = getpid();
  handle(SIGUSR1, count, 0);
  const int depth = depth_of_handler();
  ask_and_signal(often);
  const long before = switches();
  ask_and_signal(often);
  CHECK(switches() - before < often);  // Each trap is one.
  every_kind_of_handler_works(depth);
  children_have_their_own_ids();
  threads_ask_while_one_forks();
  ask_and_signal(often);
  if (words > 1) {
    announce(self);
    while (others < atoi(word[1]) || poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, 0) != 1)
      ask_and_signal(often);
    CHECK(others == atoi(word[1]));
  }
  puts("ok");
}
