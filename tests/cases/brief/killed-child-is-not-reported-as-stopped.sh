# Once SIGKILL has been sent to a stopped child, wait reports its death, and not the stop that nobody had collected.
# The control runs on plain Linux.
trigger cluster 4
build parent <<'E'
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
int main(void) {
  int stale = 0;
  for (int i = 0; i < 100; ++i) {
    int status;
    siginfo_t info;
    pid_t child = fork();
    if (child == 0) _exit(pause());
    kill(child, SIGSTOP);
    waitid(P_PID, child, &info, WSTOPPED | WNOWAIT);
    kill(child, SIGKILL);
    while (waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status)) ++stale;
  }
  printf("%d reported as stopped\n", stale);
}
E
try parent 60 $(either 'vp run' env) ./parent
expect 0 "0 reported as stopped"
