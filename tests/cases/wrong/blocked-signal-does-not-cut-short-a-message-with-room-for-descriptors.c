// A blocked signal does not cut short a recvmsg with MSG_WAITALL, also if that has room for descriptors.
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
  int ends[2];
  char bytes[8], room[64];
  sigset_t blocked;
  sigfillset(&blocked);
  sigprocmask(SIG_BLOCK, &blocked, NULL);
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0 || write(ends[1], "head", 4) != 4) return 2;
  if (fork() == 0) {
    usleep(500000);
    kill(getppid(), SIGUSR1);
    usleep(500000);
    _exit(write(ends[1], "tail", 4) != 4);
  }
  struct msghdr message = {.msg_iov = &(struct iovec){bytes, sizeof bytes},
                           .msg_iovlen = 1,
                           .msg_control = room,
                           .msg_controllen = sizeof room};
  puts(recvmsg(ends[0], &message, MSG_WAITALL) == sizeof bytes ? "ok" : "cut short");
}
