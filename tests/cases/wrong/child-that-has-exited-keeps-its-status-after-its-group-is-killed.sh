# A child that has called exit(0) is reported so, though its parent then sends SIGKILL to the child's group, as clean-up code does.
# The parent first reads to the end of a pipe that only the child's exit closes. The control runs on plain Linux.
trigger cluster 4
build parent <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int wrong = 0;
  for (int i = 0; i < 2000; ++i) {
    int ends[2], status;
    char byte;
    if (pipe(ends) != 0) return 1;
    const pid_t child = fork();
    if (child == 0) _exit(setpgid(0, 0) + usleep(2000));
    close(ends[1]);
    if (read(ends[0], &byte, 1) != 0) return 1;
    kill(-child, SIGKILL);
    if (waitpid(child, &status, 0) != child) return 1;
    close(ends[0]);
    wrong += status != 0;
  }
  printf("%d reported as killed\n", wrong);
}
END
try parent 60 $(either 'vp run' env) ./parent
expect 0 "0 reported as killed"
