# Once SIGKILL has been sent to a child's group, wait reports its death, and not a stop or continuation that nobody had collected.
# The children run on any node. The control runs on plain Linux.
trigger cluster 4
build parent <<'END'
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int stale = 0;
  for (int i = 0; i < 100; ++i) {
    int status;
    siginfo_t info;
    pid_t child = vfork();
    if (child == 0) _exit(setpgid(0, 0) || execl("/bin/sleep", "sleep", "100", NULL));
    usleep(10000);
    kill(child, SIGSTOP);
    waitid(P_PID, child, &info, WSTOPPED | WNOWAIT);
    if (i % 2 == 1) kill(child, SIGCONT);
    kill(-child, SIGKILL);
    while (waitpid(child, &status, WUNTRACED | WCONTINUED) == child && !WIFSIGNALED(status)) ++stale;
  }
  printf("%d stale\n", stale);
}
END
try parent 60 $(either 'vp run --place random' env) ./parent
expect 0 "0 stale"
