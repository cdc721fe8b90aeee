# A signal that is sent while a program ignores it is discarded. Here a handler ignores SIGTERM while it saves, and then restores the default.
# The control ignores it in the same way outside any handler.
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
static int ends[2];
static void save(int number) {
  signal(SIGTERM, SIG_IGN);
  if (write(ends[1], "", 1) != 1) _exit(1);
  while (access("sent", F_OK) != 0) usleep(1000);
  usleep(100000);
  signal(SIGTERM, SIG_DFL);
}
int main(int argc, char** argv) {
  int status;
  char byte;
  if (pipe(ends) != 0) return 1;
  pid_t child = fork();
  if (child == 0) {
    signal(SIGUSR1, save);
    if (strcmp(argv[1], "handler") == 0) raise(SIGUSR1);
    else save(0);
    return usleep(200000);
  }
  if (read(ends[0], &byte, 1) != 1 || kill(child, SIGTERM) != 0) return 1;
  close(creat("sent", 0600));
  waitpid(child, &status, 0);
  printf("status %d\n", status);
}
E
try program 20 vp run ./program "$(either handler plain)"
expect 0 "status 0"
