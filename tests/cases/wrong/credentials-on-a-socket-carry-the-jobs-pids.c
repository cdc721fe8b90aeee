// The credentials that come with a message name its sender by the PID that getpid gives, and a program may
// send its own, as clients of D-Bus and PulseAudio do.
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
  int ends[2], on = 1;
  char byte;
  union {
    struct cmsghdr header;
    char room[CMSG_SPACE(sizeof(struct ucred))];
  } control;
  struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1},
                           .msg_iovlen = 1,
                           .msg_control = &control,
                           .msg_controllen = sizeof control};
  if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) != 0) return 2;
  setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
  if (write(ends[1], "x", 1) != 1 || recvmsg(ends[0], &message, 0) != 1) return 2;
  struct ucred* sender = (struct ucred*)CMSG_DATA(&control.header);
  if (sender->pid != getpid()) return printf("process %d is said to be %d\n", getpid(), sender->pid), 0;
  if (sendmsg(ends[1], &message, 0) != 1) return printf("cannot send its own credentials: %m\n"), 0;
  puts("ok");
}
