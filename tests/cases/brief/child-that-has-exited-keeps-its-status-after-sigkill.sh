# A child that has called exit(0) is reported so, though its parent sends SIGKILL afterwards, as clean-up code does.
# The parent first reads to the end of a pipe that only the child's exit closes. The control runs on plain Linux.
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
  int wrong = 0;
  for (int i = 0; i < 2000; ++i) {
    int ends[2], status;
    char byte;
    if (pipe(ends) != 0) return 1;
    pid_t child = fork();
    if (child == 0) _exit(usleep(2000));
    close(ends[1]);
    if (read(ends[0], &byte, 1) != 0 || kill(child, SIGKILL) != 0 || waitpid(child, &status, 0) != child) return 1;
    close(ends[0]);
    wrong += status != 0;
  }
  printf("%d reported as killed\n", wrong);
}
E
try parent 60 $(either 'vp run' env) ./parent
expect 0 "0 reported as killed"
