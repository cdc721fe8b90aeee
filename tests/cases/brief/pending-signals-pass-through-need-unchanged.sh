# Signals that are blocked and pending when a program executes `need` reach its command once each, in order, with their sender and value.
# Three of SIGRTMIN and three of SIGWINCH are sent. The control executes `env` instead.
vp cluster up --nodes 4 --cores 2 >/dev/null
build program <<'E'
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int numbers[] = {SIGWINCH, SIGRTMIN};
  sigset_t both;
  sigemptyset(&both);
  for (int i = 0; i < 2; ++i) sigaddset(&both, numbers[i]);
  if (argc == 3) {
    siginfo_t info;
    while (sigtimedwait(&both, &info, &(struct timespec){1, 0}) > 0)
      printf("%d:%d%s\n", info.si_signo, info.si_int, info.si_pid == atoi(argv[2]) ? "" : "(no sender)");
    return 0;
  }
  sigprocmask(SIG_BLOCK, &both, NULL);
  pid_t sender = fork();
  if (sender == 0) {
    for (int i = 0; i < 6; ++i) sigqueue(getppid(), numbers[i / 3], (union sigval){.sival_int = i % 3 + 1});
    return 0;
  }
  waitpid(sender, NULL, 0);
  char text[16];
  sprintf(text, "%d", sender);
  return execlp(argv[1], argv[1], argv[0], "from", text, NULL);
}
E
try program 20 vp run ./program "$(either need env)"
expect 0 "28:1 28:2 28:3 34:1 34:2 34:3"
