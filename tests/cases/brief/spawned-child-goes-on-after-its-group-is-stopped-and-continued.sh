# A program starts commands by posix_spawn, as make does. Its group is stopped and continued several times in quick succession.
# After a SIGCONT nothing in the group is left stopped, so the work goes on. The control runs on plain Linux.
trigger cluster 1
build shot <<'END'
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int ends[2];
  char bytes[4096];
  if (pipe(ends) != 0) return 1;
  pid_t group = fork(), child;
  if (group == 0) {
    setpgid(0, 0);
    while (posix_spawn(&child, "/bin/true", NULL, NULL, (char*[]){"true", NULL}, environ) == 0)
      if (waitpid(child, NULL, 0) != child || write(ends[1], "", 1) != 1) break;
    return 1;
  }
  struct pollfd news = {ends[0], POLLIN};
  for (int round = 0; round < 500; ++round) {
    for (int i = 0; i < 3; ++i) {
      if (poll(&news, 1, 5000) == 1 && read(ends[0], bytes, sizeof bytes) > 0) continue;
      kill(-group, SIGCONT);
      printf("stuck in round %d, and another SIGCONT %s\n", round, poll(&news, 1, 2000) ? "helps" : "does not help");
      return kill(-group, SIGKILL);
    }
    usleep(round * 37 % 1500);
    for (int i = 0; i < 3; ++i) kill(-group, SIGCONT), kill(-group, SIGTSTP);
    kill(-group, SIGCONT);
  }
  puts("ok");
  return kill(-group, SIGKILL);
}
END
try shot 60 $(either 'vp run' env) ./shot
expect 0 ok
