#pragma once

#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition)                                                                           \
  do {                                                                                             \
    if (!(condition)) {                                                                            \
      fprintf(stderr, "%s:%d: %s (errno: %s)\n", __FILE__, __LINE__, #condition, strerror(errno)); \
      _exit(1);                                                                                    \
    }                                                                                              \
  } while (0)

#define FAILS(call, error) CHECK((call) == -1 && errno == (error))

// Its sizes are none that the agent gives a pipe which is the kernel's own.
static inline int is_open_pump(int fd) {
  const int size = fcntl(fd, F_GETPIPE_SZ);
  return size == 32 << 10 || size == 256 << 10;
}

// Tells the test which process to move.
static inline void announce(pid_t pid) { dprintf(STDOUT_FILENO, "%d\n", pid); }

// The test closes stdin when it has done its moving.
static inline void await_end_of_input(void) {
  char byte;
  for (ssize_t got; (got = read(STDIN_FILENO, &byte, 1)) != 0;) CHECK(got > 0 || errno == EINTR);
}

// Memory of the program's own. With 16 MiB or more, a move copies it ahead.
static inline void take_ballast(const char* mebibytes) {
  const size_t size = (size_t)atoi(mebibytes) << 20;
  char* volatile ballast = malloc(size + 1);
  memset(ballast, 1, size);
}
