# A SIGTERM that is caught when it comes runs its handler, even if an earlier signal's handler later restores its default action.
# In the control, SIGTERM comes before the other signal.
cluster 3
build program <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static int up[2];
static void save(int number) {
  if (write(1, "saved\n", 6) != 6) _exit(1);
}
static void hang_up(int number) {
  if (write(up[1], "", 1) != 1) _exit(1);
  usleep(600000);
  signal(SIGTERM, SIG_DFL);
  usleep(200000);
  _exit(0);
}
int main(int count, char** words) {
  int status;
  char byte;
  if (pipe(up) != 0) return 1;
  signal(SIGHUP, hang_up);
  signal(SIGTERM, save);
  const pid_t child = fork();
  while (child == 0) pause();
  if (count == 1 && (kill(child, SIGTERM) != 0 || usleep(200000) != 0)) return 1;
  if (kill(child, SIGHUP) != 0 || read(up[0], &byte, 1) != 1) return 1;
  if (count > 1 && kill(child, SIGTERM) != 0) return 1;
  if (waitpid(child, &status, 0) != child) return 1;
  printf("status %d\n", status);
}
END
try linux 10 ./program late
[ "$output" = 'saved status 0' ] || fail "set-up: $seen"
try program 20 vp run ./program $(either late '')
expect 0 'saved status 0'
