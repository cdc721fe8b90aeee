// The credentials that recvmmsg gives name the sender by the PID that getpid gives.
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
  int ends[2], on = 1;
  char byte;
  union {
    struct cmsghdr header;
    char room[CMSG_SPACE(sizeof(struct ucred))];
  } control;
  struct mmsghdr batch = {{.msg_iov = &(struct iovec){&byte, 1},
                           .msg_iovlen = 1,
                           .msg_control = &control,
                           .msg_controllen = sizeof control}};
  if (socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) != 0) return 2;
  setsockopt(ends[0], SOL_SOCKET, SO_PASSCRED, &on, sizeof on);
  if (write(ends[1], "x", 1) != 1 || recvmmsg(ends[0], &batch, 1, 0, NULL) != 1) return 2;
  const struct ucred* sender = (struct ucred*)CMSG_DATA(&control.header);
  if (sender->pid != getpid()) return printf("process %d is said to be %d\n", getpid(), sender->pid), 0;
  puts("ok");
}
