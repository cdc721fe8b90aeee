// Reads for ever, and leaves a mark if a read fails.
#include <fcntl.h>
#include <sys/stat.h>

#include "check.h"

int main(void) {
  const int zero = open("/dev/zero", O_RDONLY);
  announce(getpid());
  for (char byte; read(zero, &byte, 1) == 1;) continue;
  return mkdir("failed", 0700);
}
