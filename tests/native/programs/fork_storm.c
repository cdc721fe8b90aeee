// Until stdin ends, forks children that exit or are killed while they and their parent are being moved. Every
// status must be reported once.
#include <poll.h>
#include <signal.h>
#include <sys/wait.h>

#include "check.h"

enum { brood = 4 };

static pid_t start_child(int code) {
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child > 0) return child;
  usleep(code * 100);
  while (code % 3 == 0) pause();
  _exit(code);
}

int main(void) {
  announce(getpid());
  struct pollfd input = {STDIN_FILENO, POLLIN, 0};
  for (int round = 0; poll(&input, 1, 0) == 0; ++round) {
    pid_t children[brood];
    for (int i = 0; i < brood; ++i) children[i] = start_child((round + i) % 256);
    usleep(round % 20 * 1000);
    for (int i = 0, status; i < brood; ++i) {
      const int code = (round + i) % 256, signal = code % 2 == 0 ? SIGTERM : SIGKILL;
      if (code % 3 == 0) CHECK(kill(children[i], signal) == 0);
      CHECK(waitpid(children[i], &status, 0) == children[i]);
      CHECK(status == (code % 3 == 0 ? signal : W_EXITCODE(code, 0)));
      FAILS(kill(children[i], 0), ESRCH);
    }
    FAILS(wait(NULL), ECHILD);
  }
  puts("ok");
}
