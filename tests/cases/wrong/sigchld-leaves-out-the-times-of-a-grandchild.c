// The processor time in SIGCHLD is the child's own, without that of the children that it waited for.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  sigset_t ended;
  siginfo_t info;
  sigemptyset(&ended), sigaddset(&ended, SIGCHLD), sigprocmask(SIG_BLOCK, &ended, NULL);
  if (fork() == 0) {
    if (fork() != 0) _exit(wait(NULL) < 0);
    while (clock() < CLOCKS_PER_SEC / 2) continue;
    _exit(0);
  }
  sigwaitinfo(&ended, &info);
  puts(info.si_utime + info.si_stime < 25 ? "ok" : "it has the grandchild's time");
}
