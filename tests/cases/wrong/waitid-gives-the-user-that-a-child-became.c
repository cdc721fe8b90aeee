// waitid gives the real user ID that the child had when it ended.
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const pid_t child = fork();
  if (child == 0) _exit(setuid(1234) != 0);
  siginfo_t info;
  if (waitid(P_PID, child, &info, WEXITED) != 0 || info.si_status != 0) return 1;
  if (info.si_uid != 1234) return printf("the user is %d\n", info.si_uid) < 0;
  puts("ok");
}
