# A write with RWF_NOWAIT to a pipe that has room succeeds. Control: plain Linux.
build program <<'END'
#include <stdio.h>
#include <sys/uio.h>
int main(void) {
  if (pwritev2(1, &(struct iovec){"rendered\n", 9}, 1, -1, RWF_NOWAIT) == 9) return 0;
  perror("pwritev2");
  return 1;
}
END
trigger cluster 1
piped() { $(either 'vp run' '') ./program | cat; }
try shot 15 piped
expect 0 rendered
