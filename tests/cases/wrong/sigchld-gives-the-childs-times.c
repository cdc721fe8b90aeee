// SIGCHLD says how much processor time the child has used.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  sigset_t ended;
  siginfo_t info;
  sigemptyset(&ended), sigaddset(&ended, SIGCHLD), sigprocmask(SIG_BLOCK, &ended, NULL);
  if (fork() == 0) {
    while (clock() < CLOCKS_PER_SEC / 2) continue;
    _exit(0);
  }
  sigwaitinfo(&ended, &info);
  puts(info.si_utime + info.si_stime > 0 ? "ok" : "it gives no time");
}
