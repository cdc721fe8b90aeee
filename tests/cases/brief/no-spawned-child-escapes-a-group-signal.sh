# SIGTERM to a group ends all of it, also while its leader is starting frames with posix_spawn, as make, system and popen do.
# Nothing fails, and nobody asks for a move. The control starts them with fork and exec.
cluster 4
build shot <<'E'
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
int main(int argc, char** argv) {
  char* frame[] = {"/bin/sleep", "100", NULL};
  for (int round = 0; round < 200; ++round) {
    pid_t leader = fork(), child;
    if (leader == 0) {
      setpgid(0, 0);
      for (int i = 0; i < 30; ++i) {
        if (strcmp(argv[1], "spawn") == 0) posix_spawn(&child, frame[0], NULL, NULL, frame, environ);
        else if (fork() == 0) _exit(execv(frame[0], frame));
      }
      for (;;) pause();
    }
    setpgid(leader, leader);
    usleep(3000 + round % 25 * 400);
    if (kill(-leader, SIGTERM) != 0) return 1;
    waitpid(leader, NULL, 0);
    for (int i = 0; i < 500 && kill(-leader, 0) == 0; ++i) usleep(10000);
    if (kill(-leader, SIGKILL) == 0) return !printf("in round %d a frame lived 5 s after SIGTERM\n", round);
  }
  puts("ok");
}
E
try shot 70 vp run ./shot "$(either spawn fork)"
expect 0 ok
