// A member that is still inside a signal's handler makes no children that outlive its group's next signal.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static int ends[2];

static void start_frames(int signal) {
  if (write(ends[1], "r", 1) != 1) _exit(2);
  for (int frame = 0; frame < 300; ++frame) {
    usleep(3000);
    if (fork() != 0) continue;
    sleep(3);
    _exit(write(ends[1], "s", 1) != 1);
  }
  _exit(0);
}

static void leave(int signal) { _exit(0); }

int main(void) {
  int survivors = 0;
  char byte;
  if (pipe(ends) != 0) return 2;
  pid_t leader = fork();
  if (leader == 0) {
    setpgid(0, 0);
    signal(SIGTERM, leave);
    signal(SIGALRM, start_frames);
    ualarm(1000, 0);
    pause();
  }
  close(ends[1]);
  if (read(ends[0], &byte, 1) != 1 || kill(-leader, SIGTERM) != 0) return 2;
  waitpid(leader, NULL, 0);
  while (read(ends[0], &byte, 1) == 1) ++survivors;
  if (survivors == 0) return puts("ok"), 0;
  printf("%d members of the group survived SIGTERM\n", survivors);
}
