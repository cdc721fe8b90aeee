// A stop that a parent has collected is not reported again to the subreaper that later adopts the child.
#include <signal.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  int ends[2];
  pid_t frame = 0;
  if (prctl(PR_SET_CHILD_SUBREAPER, 1) != 0 || pipe(ends) != 0) return 1;
  const pid_t launcher = fork();
  if (launcher == 0) {
    if ((frame = fork()) == 0) _exit(raise(SIGSTOP));
    _exit(waitpid(frame, NULL, WUNTRACED) != frame || write(ends[1], &frame, sizeof frame) != sizeof frame);
  }
  if (read(ends[0], &frame, sizeof frame) != sizeof frame || waitpid(launcher, NULL, 0) != launcher) return 1;
  sleep(1);
  const pid_t found = waitpid(frame, NULL, WUNTRACED | WNOHANG);
  kill(frame, SIGKILL);
  puts(found == 0 ? "ok" : found == frame ? "the stop was reported twice" : "it was not adopted");
}
