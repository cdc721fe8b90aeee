# USR1 and then USR2 are logged in that order by a short handler, which blocks all signals while it writes its log. The control's blocks none.
cluster 2
build program <<END
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile int got[2], count;
static void note(int number) {
  sigset_t all, old;
  $(either sigfillset sigemptyset)(&all);
  sigprocmask(SIG_BLOCK, &all, &old);
  got[count++] = number;
  sigprocmask(SIG_SETMASK, &old, NULL);
}
int main(void) {
  signal(SIGUSR1, note);
  signal(SIGUSR2, note);
  int wrong = 0, status;
  for (int round = 0; round < 50; ++round) {
    const pid_t child = fork();
    while (child == 0 && count < 2) usleep(1000);
    if (child == 0) return got[0] != SIGUSR1;
    usleep(20000);
    if (kill(child, SIGSTOP) || waitpid(child, &status, WUNTRACED) != child) return 1;
    if (kill(child, SIGUSR1) || kill(child, SIGUSR2) || kill(child, SIGCONT) || wait(&status) != child) return 1;
    wrong += status != 0;
  }
  printf("%d out of order\n", wrong);
}
END
try program 25 vp run ./program
expect 0 '0 out of order'
