# Once kill(SIGTERM) has returned, a program that does not catch it never acts on what is written to it afterwards.
# Here its handler for SIGUSR1 is waiting in a read, and SIGUSR1 has come again. The control does not repeat SIGUSR1.
cluster 4
build program <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static int up[2], down[2];
static void ask(int number) {
  char byte;
  if (write(up[1], "", 1) == 1 && read(down[0], &byte, 1) == 1) close(creat("published", 0600));
  _exit(0);
}
int main(int count, char** words) {
  int status;
  char byte;
  if (pipe(up) != 0 || pipe(down) != 0) return 1;
  signal(SIGUSR1, ask);
  const pid_t child = fork();
  while (child == 0) pause();
  if (kill(child, SIGUSR1) != 0 || read(up[0], &byte, 1) != 1) return 1;
  if (count > 1) kill(child, SIGUSR1);
  if (kill(child, SIGTERM) != 0 || write(down[1], "", 1) != 1 || waitpid(child, &status, 0) != child) return 1;
  printf("status %d, %s\n", status, access("published", F_OK) == 0 ? "published" : "not published");
}
END
try program 20 vp run ./program $(either repeat '')
expect 0 'status 15, not published'
