// When its target may have no more signals queued, sigqueue fails. If it succeeds, the value arrives.
#include <signal.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, NULL);
  if (setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, 0}) != 0) return 1;
  if (sigqueue(getpid(), SIGRTMIN, (union sigval){7}) == 0) {
    siginfo_t info;
    if (sigwaitinfo(&set, &info) != SIGRTMIN) return 1;
    if (info.si_int != 7) return printf("the value is %d\n", info.si_int) < 0;
  }
  puts("ok");
}
