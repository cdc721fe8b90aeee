# Once a parent has been told that its child has stopped, the child writes no more, though somebody is trying to move it.
# The child holds /proc/meminfo open, so those moves are refused. The control asks for none.
cluster 4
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
int main(void) {
  int ran = 0;
  close(creat("count", 0600));
  pid_t child = fork();
  if (child == 0) {
    int file = open("count", O_WRONLY);
    if (open("/proc/meminfo", O_RDONLY) < 0) return 1;
    for (long count = 0; pwrite(file, &count, sizeof count, 0) > 0; ++count) usleep(200);
    return 1;
  }
  printf("%d\n", child);
  fflush(stdout);
  int file = open("count", O_RDONLY);
  for (int i = 0; i < 100; ++i) {
    long before = 0, after = 0;
    int status;
    kill(child, SIGSTOP);
    if (waitpid(child, &status, WUNTRACED) != child || !WIFSTOPPED(status)) return 1;
    if (usleep(10000) != 0 || pread(file, &before, sizeof before, 0) < 0) return 1;
    if (usleep(30000) != 0 || pread(file, &after, sizeof after, 0) < 0) return 1;
    ran += after > before + 1;
    kill(child, SIGCONT);
    usleep(10000);
  }
  kill(child, SIGKILL);
  printf("ran during %d stops\n", ran);
}
E
start program vp run --place here ./program
await said program .
pid=$(head -n 1 program.out)
trigger start mover sh -c "while :; do vp migrate $pid 1; vp migrate $pid 2; done"
finish program 60
expect 0 "$pid ran during 0 stops"
