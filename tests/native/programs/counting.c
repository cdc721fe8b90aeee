// usage: counting write SIZE | counting read
// One writes consecutive numbers, SIZE bytes a call, until there is a file "enough". The other checks them.
// The writer first prints its PID on stderr.
#include <stdint.h>

#include "check.h"

enum { most = 1 << 17 };
static uint64_t numbers[most];

static int write_numbers(size_t count) {
  dprintf(STDERR_FILENO, "%d\n", getpid());
  for (uint64_t next = 0; access("enough", F_OK) != 0;) {
    for (size_t i = 0; i < count; ++i) numbers[i] = next++;
    CHECK(write(STDOUT_FILENO, numbers, count * sizeof next) == (ssize_t)(count * sizeof next));
  }
  return write(STDOUT_FILENO, &(uint64_t){UINT64_MAX}, sizeof(uint64_t)) != sizeof(uint64_t);
}

static int read_numbers(void) {
  uint64_t expected = 0, number;
  for (; fread(&number, sizeof number, 1, stdin) == 1 && number != UINT64_MAX; ++expected)
    CHECK(number == expected);
  CHECK(!ferror(stdin) && number == UINT64_MAX && getchar() == EOF);
  return puts("ok") < 0;
}

int main(int count, char** arguments) {
  return count > 2 ? write_numbers(atoi(arguments[2]) / sizeof(uint64_t)) : read_numbers();
}
