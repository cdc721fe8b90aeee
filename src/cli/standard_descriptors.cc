#include "cli/standard_descriptors.h"

#include <fcntl.h>
#include <unistd.h>

namespace vproc::cli {
namespace {

unsigned filled = 0;

}  // namespace

void fill_standard_descriptors() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (fcntl(fd, F_GETFD) >= 0) continue;
    open("/dev/null", O_RDWR);
    filled |= 1U << fd;
  }
}

bool was_closed(int fd) { return (filled & 1U << fd) != 0; }

}  // namespace vproc::cli
