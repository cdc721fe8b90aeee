// A process that blocks every signal is sent one through its group. Children that it starts afterwards have none pending.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static int has_signal(void) {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGUSR1);
}

int main(void) {
  sigset_t all, one;
  sigfillset(&all);
  sigemptyset(&one);
  sigaddset(&one, SIGUSR1);
  setpgid(0, 0);
  sigprocmask(SIG_BLOCK, &all, NULL);
  for (volatile int round = 0; round < 80; ++round) {
    int status;
    if (round & 1) {
      kill(0, SIGUSR1);
    } else {
      if (fork() == 0) _exit(kill(0, SIGUSR1));
      wait(NULL);
    }
    if ((round & 2 ? vfork() : fork()) == 0) _exit(has_signal());
    if (wait(&status) < 0 || status != 0) return !printf("the child of round %d has it\n", round);
    if (sigwaitinfo(&one, NULL) != SIGUSR1) return 1;
  }
  puts("ok");
}
