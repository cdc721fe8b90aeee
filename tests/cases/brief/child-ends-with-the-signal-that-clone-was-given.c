// A child made by clone with an exit signal other than SIGCHLD sends that signal, and a plain wait does not
// collect it. Libraries rely on that to keep a child of their own out of their caller's sight. Refusing such
// a clone would do too.
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static char stack[1 << 16];
static volatile sig_atomic_t received;
static void note(int signal) { received = signal; }
static int help(void* unused) { return 0; }

int main(void) {
  signal(SIGUSR1, note);
  signal(SIGCHLD, note);
  if (clone(help, stack + sizeof stack, SIGUSR1, NULL) < 0) return puts("ok"), 0;
  for (int i = 0; i < 50 && received == 0; ++i) usleep(100000);
  pid_t collected = wait(NULL);
  if (received == SIGUSR1 && collected < 0) return puts("ok"), 0;
  printf("the parent got signal %d, and a plain wait gave %d\n", received, collected);
}
