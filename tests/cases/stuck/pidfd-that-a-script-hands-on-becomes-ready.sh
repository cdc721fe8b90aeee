# A launcher hands a script a pidfd, and the script's background program waits on it for that process's end.
# The control's script is for dash.
build program <<'END'
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count == 1) {
    struct pollfd end = {.fd = 9, .events = POLLIN};
    return puts(poll(&end, 1, 8000) == 1 ? "ended" : "never ready") < 0;
  }
  const pid_t server = fork();
  if (server == 0) return sleep(2);
  const int handle = syscall(SYS_pidfd_open, server, 0);
  if (fork() == 0) {
    dup2(handle, 9);
    return execlp(words[1], words[1], "-c", "./program & wait", NULL);
  }
  close(handle);
  while (wait(NULL) > 0) continue;
}
END
cluster 4
try shot 20 vp run --place random ./program "$(either vsh dash)"
expect 0 ended
