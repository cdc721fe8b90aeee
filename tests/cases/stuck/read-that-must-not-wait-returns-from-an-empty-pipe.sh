# A read with RWF_NOWAIT from an empty pipe fails at once. The control is plain Linux.
build program <<'END'
#include <stdio.h>
#include <sys/uio.h>
int main(void) {
  char byte;
  puts(preadv2(0, &(struct iovec){&byte, 1}, 1, -1, RWF_NOWAIT) < 0 ? "returned" : "waited");
}
END
trigger cluster 1
job() { if control; then ./program; else vp run ./program; fi; }
fed() { { within 10 said shot returned || echo late; } | job; }
try shot 20 fed
expect 0 returned
