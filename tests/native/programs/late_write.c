// Writes a line at SIGUSR2, and another from its handler for SIGUSR1.
#include <fcntl.h>
#include <signal.h>

#include "check.h"

static void handle(int signal) { CHECK(signal == SIGUSR1 && write(STDOUT_FILENO, "handler\n", 8) == 8); }

int main(void) {
  sigset_t awaited;
  sigemptyset(&awaited), sigaddset(&awaited, SIGUSR2);
  CHECK(sigprocmask(SIG_BLOCK, &awaited, NULL) == 0 && signal(SIGUSR1, handle) != SIG_ERR);
  announce(getpid());
  CHECK(kill(getpid(), 0) == 0);  // Unlike the write, this returns only once the client has answered.
  CHECK(close(creat("announced", 0600)) == 0);
  CHECK(sigwaitinfo(&awaited, NULL) == SIGUSR2 && close(creat("writing", 0600)) == 0);
  CHECK(write(STDOUT_FILENO, "first\n", 6) == 6);
  await_end_of_input();
  puts("ok");
}
