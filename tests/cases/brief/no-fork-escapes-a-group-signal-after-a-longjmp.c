// Once kill on a group has returned, no member goes on to make children that outlive the signal. That holds
// for a member that once left a handler by siglongjmp, as programs do to time a call out.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static sigjmp_buf timed_out;
static void on_alarm(int signal) { siglongjmp(timed_out, 1); }

static void compute(void) {
  for (clock_t end = clock() + CLOCKS_PER_SEC / 50; clock() < end;) continue;
}

int main(void) {
  int ends[2], survivors = 0;
  char byte;
  if (pipe(ends) != 0) return 2;
  pid_t leader = fork();
  if (leader == 0) {
    setpgid(0, 0);
    signal(SIGALRM, on_alarm);
    if (sigsetjmp(timed_out, 1) == 0) {
      ualarm(1000, 0);
      pause();
    }
    if (write(ends[1], "r", 1) != 1) _exit(2);
    for (int frame = 0; frame < 300; ++frame) {
      compute();
      if (fork() != 0) continue;
      sleep(5);
      _exit(write(ends[1], "s", 1) != 1);
    }
    _exit(0);
  }
  close(ends[1]);
  if (read(ends[0], &byte, 1) != 1) return 2;
  sleep(2);
  if (kill(-leader, SIGTERM) != 0) return 2;
  waitpid(leader, NULL, 0);
  while (read(ends[0], &byte, 1) == 1) ++survivors;
  if (survivors == 0) return puts("ok"), 0;
  printf("%d members of the group survived SIGTERM\n", survivors);
}
