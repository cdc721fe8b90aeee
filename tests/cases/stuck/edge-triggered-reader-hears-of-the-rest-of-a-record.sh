# A reader leaves its piped input unread until a whole record is there. Edge-triggered epoll tells it of each piece that arrives.
# The control is plain Linux.
build program <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>
int main(void) {
  struct epoll_event event = {.events = EPOLLIN | EPOLLET};
  const int poller = epoll_create1(0);
  int held = 0;
  epoll_ctl(poller, EPOLL_CTL_ADD, 0, &event);
  while (held < 8 && epoll_wait(poller, &event, 1, 6000) == 1) {
    ioctl(0, FIONREAD, &held);
    close(creat("first-piece-seen", 0644));
  }
  printf("woken with %d bytes\n", held);
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { { printf head; await test -e first-piece-seen; sleep 1; printf body; } | job; }
try shot 20 fed
expect 0 "woken with 8 bytes"
