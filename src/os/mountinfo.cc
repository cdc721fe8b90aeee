#include "os/mountinfo.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>

namespace vproc::os {

OrErrno<Mounts> read_mounts(const Fd& mountinfo) {
  std::string text;
  std::array<char, 16 << 10> piece{};
  for (;;) {
    const ssize_t size = pread(mountinfo.get(), piece.data(), piece.size(), std::ssize(text));
    if (size < 0) return tl::unexpected(errno);
    if (size == 0) return mounts::parse_mountinfo(text);
    text.append(piece.data(), size);
  }
}

OrErrno<Mounts> read_mounts(const std::string& mountinfo) {
  const Fd list(open(mountinfo.c_str(), O_RDONLY | O_CLOEXEC));
  if (!list) return tl::unexpected(errno);
  return read_mounts(list);
}

bool MountChanges::take() {
  pollfd news{.fd = mountinfo_.get(), .events = POLLPRI};
  if (mountinfo_) return poll(&news, 1, 0) != 0;
  mountinfo_ = Fd(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  return true;
}

}  // namespace vproc::os
