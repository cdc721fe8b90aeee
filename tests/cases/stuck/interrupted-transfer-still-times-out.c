// A socket's timeout ends a transfer that has done a part, though a blocked signal has come meanwhile.
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

static char bytes[1 << 22];

int main(void) {
  const struct timeval timeout = {.tv_sec = 1};
  int ends[2];
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
  setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  if (write(ends[1], "ab", 2) != 2) return 2;
  for (int sends = 0; sends < 2; ++sends) {
    if (fork() == 0) _exit(usleep(300000) + kill(getppid(), sends ? SIGUSR1 : SIGUSR2));
    const long done = sends ? write(ends[0], bytes, sizeof bytes) : recv(ends[0], bytes, 9, MSG_WAITALL);
    if (done <= 0) return printf("it gave %ld\n", done), 0;
    wait(NULL);
  }
  puts("ok");
}
