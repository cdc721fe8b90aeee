// A member that is inside one signal's handler gets its group's next signal before it sees the end of a
// writer that this signal has killed.
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static int ready[2], ends[2];
static void leave(int signal) { _exit(0); }

static void await_end(int signal) {
  char byte;
  _exit(write(ready[1], "r", 1) == 1 && read(ends[0], &byte, 1) == 0 ? 1 : 2);
}

int main(void) {
  int status;
  char byte;
  if (pipe(ready) != 0) return 2;
  pid_t reader = fork();
  if (reader == 0) {
    setpgid(0, 0);
    if (pipe(ends) != 0) _exit(2);
    if (fork() == 0) _exit(pause());
    close(ends[1]);
    signal(SIGTERM, leave);
    signal(SIGALRM, await_end);
    ualarm(1000, 0);
    pause();
  }
  if (read(ready[0], &byte, 1) != 1 || usleep(200000) != 0 || kill(-reader, SIGTERM) != 0) return 2;
  waitpid(reader, &status, 0);
  puts(status == 0 ? "ok" : "the end of file came first");
}
