// A child that clone made with no exit signal sends none. A plain wait does not know it, and one with __WALL
// does.
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static char stack[1 << 16];
static volatile sig_atomic_t received;
static void note(int signal) { received = signal; }
static int help(void* unused) { return 7; }

int main(void) {
  int status;
  signal(SIGCHLD, note);
  pid_t helper = clone(help, stack + sizeof stack, 0, NULL);
  if (helper < 0) return printf("clone: %m\n"), 0;
  if (wait(NULL) >= 0 || errno != ECHILD) return puts("a plain wait knows the helper"), 0;
  if (waitpid(-1, &status, __WALL) != helper || WEXITSTATUS(status) != 7) return puts("no status"), 0;
  usleep(200000);
  puts(received == 0 ? "ok" : "SIGCHLD came");
}
