#include "cli/standard_descriptors.h"

#include <fcntl.h>
#include <unistd.h>

namespace vproc::cli {
namespace {

unsigned filled_outputs = 0;

}  // namespace

void fill_standard_descriptors() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (fcntl(fd, F_GETFD) >= 0) continue;
    open("/dev/null", O_RDWR);
    if (fd != STDIN_FILENO) filled_outputs |= 1U << fd;
  }
}

bool was_closed(int output) { return (filled_outputs & 1U << output) != 0; }

}  // namespace vproc::cli
