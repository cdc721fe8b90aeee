// Makes calls that cannot wait, and so cannot give EINTR, under a hail of signals. Each must happen once.
#include <fcntl.h>
#include <signal.h>
#include <sys/time.h>

#include "check.h"

enum { rounds = 4000 };
static volatile sig_atomic_t ticks;

static void tick(int signal) {
  ticks += signal == SIGALRM;
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 300}}, NULL);
}

int main(void) {
  const pid_t pid = getpid();
  char name[] = "ticking-XXXXXX";
  const int file = mkstemp(name);
  int ends[2], got;
  CHECK(pipe(ends) == 0 && sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL) == 0);
  raise(SIGALRM);
  for (int i = 0; i < rounds; ++i) {
    CHECK(getpid() == pid && write(STDOUT_FILENO, i % 2 ? "b" : "a", 1) == 1);
    CHECK(write(ends[1], &i, sizeof i) == sizeof i && read(ends[0], &got, sizeof got) == sizeof got &&
          got == i);
    CHECK(write(file, "x", 1) == 1 && lseek(file, 0, SEEK_CUR) == i + 1);
  }
  FAILS(read(ends[0], &got, 1), EINTR);
  FAILS(read(STDIN_FILENO, &got, 1), EINTR);
  CHECK(ticks > 10);
  puts("ok");
}
