// A change of user clears a process's parent-death signal, so a server that has dropped root outlives its
// launcher.
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int status = 0, ready[2];
  char byte;
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || pipe(ready) != 0) return 1;
  const pid_t launcher = fork();
  if (launcher == 0 && fork() != 0) _exit(read(ready[0], &byte, 1) != 1);
  if (launcher == 0) {
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || setuid(65534) != 0 || write(ready[1], "", 1) != 1) _exit(1);
    sleep(2);
    _exit(0);
  }
  if (waitpid(launcher, NULL, 0) != launcher || wait(&status) < 0) return 1;
  puts(status == 0 ? "ok" : "the server was killed");
}
