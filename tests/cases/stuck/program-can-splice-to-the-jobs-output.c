// A program moves bytes from a pipe of its own to its stdout with splice.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  int ends[2];
  if (pipe(ends) != 0 || write(ends[1], "ok\n", 3) != 3) return 2;
  fcntl(1, F_SETFL, 0);
  if (splice(ends[0], NULL, 1, NULL, 3, 0) != 3) return perror("splice"), 1;
}
