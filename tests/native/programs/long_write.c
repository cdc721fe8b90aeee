// Makes one write, much larger than a pipe, and is moved in the middle of it. The reader waits for stdin to
// end. usage: long_write write|writev [pinned]
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include "check.h"

enum { size = 1 << 20 };
static unsigned char data[size];

int main(int count, char** arguments) {
  int ends[2], status;
  CHECK(pipe(ends) == 0);
  const pid_t writer = fork();
  if (writer == 0) {
    for (int i = 0; i < size; ++i) data[i] = i % 251;
    if (count > 2) CHECK(socket(AF_UNIX, SOCK_STREAM, 0) >= 0);
    const struct iovec parts[] = {
        {data, 9}, {data + 9, size / 2 - 9}, {NULL, 0}, {data + size / 2, size / 2}};
    CHECK((strcmp(arguments[1], "writev") == 0 ? writev(ends[1], parts, 4) : write(ends[1], data, size)) ==
          size);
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
