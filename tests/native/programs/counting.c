// usage: counting write SIZE | counting read | counting taste | counting gulp
// One writes consecutive numbers, SIZE bytes a call, until there is a file "enough". The other checks them.
// The writer first prints its PID on stderr.
// The last two take only some numbers, and leave the next in a file "next" for the following reader. `gulp`
// goes on until it has read so fast that the pipe is lent to it.
#include <stdint.h>
#include <time.h>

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

static uint64_t first_expected(void) {
  uint64_t next = 0;
  FILE* note = fopen("next", "r");
  if (note != NULL)
    CHECK(fread(&next, sizeof next, 1, note) == 1 && fclose(note) == 0 && unlink("next") == 0);
  return next;
}

// Twice as much as a loan needs, within the time that it allows.
static int has_read_fast(size_t count) {
  static long began, total;
  struct timespec clock;
  clock_gettime(CLOCK_MONOTONIC, &clock);
  const long now = clock.tv_sec * 1000 + clock.tv_nsec / 1000000;
  if (now - began > 100) {
    began = now;
    total = 0;
  }
  total += count;
  return total >= 512 << 10;
}

static int take_some(int wants_loan) {
  enum { at_once = 777 };
  uint64_t expected = first_expected();
  for (int left = 20; left > 0; left -= !wants_loan) {
    for (size_t got = 0; got < at_once * sizeof expected;) {
      const ssize_t count = read(STDIN_FILENO, (char*)numbers + got, at_once * sizeof expected - got);
      CHECK(count > 0);
      got += count;
    }
    for (int i = 0; i < at_once; ++i) CHECK(numbers[i] == expected++);
    wants_loan &= !has_read_fast(at_once * sizeof expected);
  }
  FILE* note = fopen("next", "w");
  return fwrite(&expected, sizeof expected, 1, note) != 1 || fclose(note) != 0;
}

static int read_numbers(void) {
  uint64_t expected = first_expected(), number;
  for (; fread(&number, sizeof number, 1, stdin) == 1 && number != UINT64_MAX; ++expected)
    CHECK(number == expected);
  CHECK(!ferror(stdin) && number == UINT64_MAX && getchar() == EOF);
  return puts("ok") < 0;
}

int main(int count, char** arguments) {
  if (strcmp(arguments[1], "taste") == 0) return take_some(0);
  if (strcmp(arguments[1], "gulp") == 0) return take_some(1);
  return count > 2 ? write_numbers(atoi(arguments[2]) / sizeof(uint64_t)) : read_numbers();
}
