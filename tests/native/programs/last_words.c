// Reads to the end of its input with SIGUSR1 blocked, and then says whether that has come.
#include <signal.h>

#include "check.h"

int main(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR1);
  CHECK(sigprocmask(SIG_BLOCK, &set, NULL) == 0);
  dprintf(STDERR_FILENO, "ready\n");
  await_end_of_input();
  CHECK(sigpending(&set) == 0);
  dprintf(STDOUT_FILENO, sigismember(&set, SIGUSR1) ? "signalled\n" : "ended\n");
}
