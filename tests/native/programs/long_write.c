// Makes one write, much larger than a pipe, and is moved in the middle of it. The reader waits for stdin to
// end.
#include <sys/wait.h>

#include "check.h"

enum { size = 1 << 20 };
static unsigned char data[size];

int main(void) {
  int ends[2], status;
  CHECK(pipe(ends) == 0);
  const pid_t writer = fork();
  if (writer == 0) {
    for (int i = 0; i < size; ++i) data[i] = i % 251;
    CHECK(write(ends[1], data, size) == size);
    return 0;
  }
  close(ends[1]);
  CHECK(read(ends[0], data, 1) == 1);
  announce(writer);
  await_end_of_input();
  long total = 1;
  for (ssize_t got; (got = read(ends[0], data, size)) > 0;) {
    for (int i = 0; i < got; ++i) CHECK(data[i] == total++ % 251);
  }
  CHECK(total == size && wait(&status) == writer && status == 0);
  puts("ok");
}
