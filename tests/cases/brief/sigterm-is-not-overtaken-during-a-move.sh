# A program with no handlers that is sent SIGTERM and then SIGSTOP by one sender dies of the first, though it is being moved.
# The control asks for no move.
cluster 4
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
  FILE* mover = fopen("moves", "w");
  int stopped = 0;
  for (int i = 0; i < 200; ++i) {
    int status;
    pid_t child = fork();
    if (child == 0) _exit(pause());
    usleep(10000);
    fprintf(mover, "%d 2\n", child);
    fflush(mover);
    usleep(500 + i % 20 * 200);
    if (kill(child, SIGTERM) != 0 || kill(child, SIGSTOP) != 0) return 1;
    waitpid(child, &status, WUNTRACED);
    if (!WIFSTOPPED(status)) continue;
    ++stopped;
    kill(child, SIGKILL);
    waitpid(child, NULL, 0);
  }
  printf("%d were left stopped\n", stopped);
}
E
: >moves
trigger start mover sh -c 'tail -f -s 0.001 moves | vp migrate -'
try parent 60 env VP_NODE=1 vp run --place here ./parent
expect 0 "0 were left stopped"
