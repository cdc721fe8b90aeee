# A frame polls a pipe only for its hang-up, to learn that its launcher has ended. It learns so though a line is still unread.
# The control is plain Linux.
build program <<'END'
#include <poll.h>
#include <stdio.h>
int main(void) {
  struct pollfd input = {.fd = 0};
  puts(poll(&input, 1, 5000) == 1 && (input.revents & POLLHUP) != 0 ? "hung up" : "no hang-up");
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { echo frame | job; }
try shot 20 fed
expect 0 "hung up"
