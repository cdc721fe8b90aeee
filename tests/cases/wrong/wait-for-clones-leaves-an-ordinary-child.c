// A wait with __WCLONE is only for children whose end sends no SIGCHLD, and leaves the others' statuses.
#include <errno.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  if (waitpid(-1, NULL, __WCLONE) != -1 || errno != ECHILD) return puts("the child was collected"), 0;
  puts(waitpid(child, NULL, 0) == child ? "ok" : "the child is missing");
}
