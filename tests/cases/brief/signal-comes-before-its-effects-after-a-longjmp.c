// No member of a group sees an effect of the group's signal before it has the signal itself. Here a member
// that once left a handler by siglongjmp computes, and looks at a pipe now and then. It must not take its
// killed writer for the end of its input, and report success.
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static sigjmp_buf timed_out;
static void on_alarm(int signal) { siglongjmp(timed_out, 1); }

int main(void) {
  int ready[2], ends[2], status;
  char byte;
  if (pipe(ready) != 0) return 2;
  pid_t reader = fork();
  if (reader == 0) {
    setpgid(0, 0);
    if (pipe2(ends, O_NONBLOCK) != 0) _exit(2);
    if (fork() == 0) _exit(pause());
    close(ends[1]);
    signal(SIGALRM, on_alarm);
    if (sigsetjmp(timed_out, 1) == 0) {
      ualarm(1000, 0);
      pause();
    }
    if (write(ready[1], "r", 1) != 1) _exit(2);
    while (read(ends[0], &byte, 1) != 0) {
      for (volatile int i = 0; i < 20000000; ++i) continue;
    }
    _exit(0);
  }
  if (read(ready[0], &byte, 1) != 1) return 2;
  sleep(2);
  if (kill(-reader, SIGTERM) != 0) return 2;
  waitpid(reader, &status, 0);
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM) return puts("ok"), 0;
  printf("the reader outran SIGTERM, and exited with status %d\n", WEXITSTATUS(status));
}
