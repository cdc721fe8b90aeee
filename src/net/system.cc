#include "net/system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

namespace vproc::net {

tl::unexpected<std::string> system_failure(std::string_view what) {
  return failure(fmt::format("{}: {}", what, std::strerror(errno)));
}

Instant now() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

Outcome<std::string> read_file(const std::filesystem::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure(path.native());
  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t count = ::read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0) return system_failure(path.native());
    contents.append(buffer.data(), static_cast<std::size_t>(count));
  }
  return contents;
}

Outcome<> write_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  std::string draft = path.parent_path() / ".draft-XXXXXX";
  const Fd file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return system_failure(path.native());
  if (::write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
      ::fchmod(file.get(), mode) == 0 && ::rename(draft.c_str(), path.c_str()) == 0)
    return {};
  auto why = system_failure(path.native());
  ::unlink(draft.c_str());
  return why;
}

}  // namespace vproc::net
