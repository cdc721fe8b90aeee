// direct_reads FILE: keeps reading that file past the page cache, and checks what each buffer holds long
// after.
//
// The file is open only during a read, a third of the time. The program prints its PID, and ends with "ok"
// when its input does.
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <time.h>

#include "check.h"

enum { BLOCK = 1 << 20, WORDS = BLOCK / 8, BLOCKS = 7, BUFFERS = 64 };

static long microseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char** arguments) {
  CHECK(count == 2);
  uint64_t* buffers = aligned_alloc(BLOCK, (size_t)BUFFERS * BLOCK);
  int fd = open(arguments[1], O_WRONLY | O_CREAT, 0600);
  for (uint64_t i = 0; i < (uint64_t)BLOCKS * WORDS; ++i) buffers[i] = i + 1;
  CHECK(write(fd, buffers, (size_t)BLOCKS * BLOCK) == (ssize_t)BLOCKS * BLOCK && fsync(fd) == 0 &&
        close(fd) == 0);
  struct pollfd input = {STDIN_FILENO, POLLIN, 0};
  for (long turn = 0; turn % BUFFERS != 0 || poll(&input, 1, 0) == 0; ++turn) {
    uint64_t* buffer = buffers + turn % BUFFERS * WORDS;
    if (turn == BUFFERS) announce(getpid());
    for (uint64_t i = 0; turn >= BUFFERS && i < WORDS; i += 64)
      CHECK(buffer[i] == (uint64_t)((turn - BUFFERS) % BLOCKS) * WORDS + i + 1);
    const long began = microseconds();
    fd = open(arguments[1], O_RDONLY | O_DIRECT);
    if (fd < 0 && errno == EINVAL) fd = open(arguments[1], O_RDONLY);  // This file system has no such thing.
    CHECK(pread(fd, buffer, BLOCK, turn % BLOCKS * BLOCK) == BLOCK && close(fd) == 0);
    const long ended = microseconds();
    while (microseconds() - ended < 2 * (ended - began) && microseconds() - ended < 5000) continue;
  }
  puts("ok");
}
