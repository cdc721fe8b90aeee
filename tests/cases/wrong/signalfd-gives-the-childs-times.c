// SIGCHLD, read from a signalfd, says how much processor time the child has used.
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  sigset_t ended;
  struct signalfd_siginfo info;
  sigemptyset(&ended), sigaddset(&ended, SIGCHLD), sigprocmask(SIG_BLOCK, &ended, NULL);
  const int reports = signalfd(-1, &ended, 0);
  if (fork() == 0) {
    while (clock() < CLOCKS_PER_SEC / 2) continue;
    _exit(0);
  }
  if (read(reports, &info, sizeof info) != sizeof info) return 2;
  puts(info.ssi_utime + info.ssi_stime > 0 ? "ok" : "it gives no time");
}
