// Inside a handler, raise(SIGCONT) runs its own handler before it returns, or shows as pending if it is
// blocked.
#include <signal.h>
#include <stdio.h>

static volatile sig_atomic_t continued, nested, pending;

static void on_cont(int) { continued = 1; }

static void on_usr1(int) {
  raise(SIGCONT);
  nested = continued;
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGCONT);
  sigprocmask(SIG_BLOCK, &set, NULL);
  raise(SIGCONT);
  sigpending(&set);
  pending = sigismember(&set, SIGCONT);
}

int main(void) {
  signal(SIGCONT, on_cont);
  signal(SIGUSR1, on_usr1);
  raise(SIGUSR1);
  if (nested && pending)
    puts("ok");
  else
    printf("nested %d, pending %d\n", nested, pending);
}
