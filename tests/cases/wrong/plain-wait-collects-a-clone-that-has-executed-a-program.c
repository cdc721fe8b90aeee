// An exec gives a child SIGCHLD as its exit signal, whatever clone said. So a plain wait collects it.
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int started[2];
  char byte;
  if (pipe(started) != 0) return 2;
  const pid_t child = syscall(SYS_clone, 0, NULL, NULL, NULL, 0);
  if (child == 0) dup2(started[1], 1), _exit(execlp("bash", "bash", "-c", "echo; sleep 5", NULL));
  if (read(started[0], &byte, 1) != 1) return 2;
  puts(waitpid(child, NULL, 0) == child ? "ok" : "there is no such child");
}
