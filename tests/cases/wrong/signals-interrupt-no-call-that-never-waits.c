// A handler without SA_RESTART must not make a lock fail with EINTR, or another handler's return go astray.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t ticks;
static void tick(int signal) { ticks += signal == SIGALRM; }

int main(void) {
  const struct sigaction action = {.sa_handler = tick};
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
  timer_t timer;
  // The agent lets a lock on the first go on as it was asked, and traps one on the second.
  const int files[] = {open("locked", O_RDWR | O_CREAT, 0600), open("/dev/null", O_RDWR)};
  sigaction(SIGALRM, &action, NULL);
  sigaction(SIGUSR1, &action, NULL);
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{0, 700000}, {0, 700000}}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 900}, {0, 900}}, NULL);
  const char* verdict = "ok";
  for (int round = 0; ticks < 1500; ++round) {
    if (fcntl(files[round % 2], F_SETLK, &(struct flock){.l_type = F_RDLCK}) != 0) verdict = "a lock failed";
    if (waitpid(-1, NULL, WNOHANG) != -1 || errno != ECHILD) verdict = "a wait failed";
  }
  signal(SIGALRM, SIG_IGN);
  signal(SIGUSR1, SIG_IGN);
  return puts(verdict) < 0;
}
