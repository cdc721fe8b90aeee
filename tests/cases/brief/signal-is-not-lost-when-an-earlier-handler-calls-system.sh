# A SIGINT that comes while a handler runs, and is neither blocked nor ignored then, ends the program.
# Here the handler afterwards calls system(), which ignores SIGINT for a while. The control's handler does not.
cluster 4
build program <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
static int up[2], calls_system;
static void save(int number) {
  if (write(up[1], "", 1) != 1) _exit(1);
  usleep(50000);
  if (calls_system && system("exit 0") != 0) _exit(2);
}
int main(int count, char** words) {
  int status;
  char byte;
  calls_system = count > 1;
  if (pipe(up) != 0) return 1;
  signal(SIGINT, SIG_DFL);
  signal(SIGUSR1, save);
  const pid_t child = fork();
  if (child == 0) return raise(SIGUSR1) + sleep(2);
  if (read(up[0], &byte, 1) != 1 || kill(child, SIGINT) != 0 || waitpid(child, &status, 0) != child) return 1;
  printf("status %d\n", status);
}
END
try program 20 vp run ./program $(either system '')
expect 0 'status 2'
