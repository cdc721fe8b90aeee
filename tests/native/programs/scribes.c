// usage: scribes NAME LONGEST
// Three threads write numbered lines of up to LONGEST bytes until they are killed: in bursts and after
// pauses, by write and writev, to stdout and stderr. A line is "NAME.THREAD NUMBER SIZE " and then one
// letter, up to that size. Each thread keeps the count of its writes that have returned in the file NAME.
#include <pthread.h>
#include <stdint.h>
#include <sys/uio.h>

#include "check.h"

enum { threads = 3, shortest = 40 };
static const char* name;
static int longest, counts;

static void* write_lines(void* argument) {
  const int thread = (int)(intptr_t)argument;
  unsigned chance = thread;
  char line[4096];
  int fd = STDOUT_FILENO;
  for (uint64_t number = 1;; ++number) {
    const int size = rand_r(&chance) % 4 == 0 ? longest : shortest + rand_r(&chance) % (longest - shortest);
    const int head = sprintf(line, "%s.%d %lu %d ", name, thread, number, size);
    memset(line + head, 'a' + number % 26, size - head);
    line[size - 1] = '\n';
    const struct iovec parts[] = {{line, head}, {line + head, size - head}};
    CHECK((number % 2 == 0 ? write(fd, line, size) : writev(fd, parts, 2)) == size);
    CHECK(pwrite(counts, &number, sizeof number, thread * sizeof number) == sizeof number);
    if (rand_r(&chance) % 50 == 0) fd = STDOUT_FILENO + STDERR_FILENO - fd;
    if (rand_r(&chance) % 40 == 0) usleep(rand_r(&chance) % 60000);
  }
}

int main(int count, char** arguments) {
  CHECK(count == 3);
  name = arguments[1];
  longest = atoi(arguments[2]);
  CHECK((counts = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644)) >= 0);
  pthread_t thread;
  for (intptr_t i = 1; i < threads; ++i) CHECK(pthread_create(&thread, NULL, write_lines, (void*)i) == 0);
  write_lines(NULL);
}
