// usage: chatter LINES THEN [PID]
// Prints numbered lines, one a call, on stdout and stderr by turns. Then it does what is named:
//   exit; kill, which sends PID SIGUSR1; poke, which writes a line to descriptor 3; or trickle, for ever.
// With 0 LINES it prints until one of the two is an open pump, and then a few more.
#include <signal.h>

#include "check.h"

static void say(void) {
  static long number;
  ++number;
  CHECK(dprintf(1 + number / 7 % 2, "%ld\n", number) > 0);
}

int main(int count, char** arguments) {
  long left = atol(arguments[1]);
  if (left == 0) {
    while (!is_open_pump(STDOUT_FILENO) && !is_open_pump(STDERR_FILENO)) say();
    left = 50;
  }
  for (; left > 0; --left) say();
#define THEN(name) if (strcmp(arguments[2], name) == 0)
  THEN("kill") CHECK(count == 4 && kill(atoi(arguments[3]), SIGUSR1) == 0);
  THEN("poke") CHECK(write(3, "\n", 1) == 1);
  THEN("trickle") for (;; usleep(2000)) say();
}
