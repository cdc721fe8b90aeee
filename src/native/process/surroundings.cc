#include "native/process/surroundings.h"

#include <sys/stat.h>

#include "native/process/process.h"
#include "native/process/sharers.h"

namespace vproc::native {

bool is_written(pid_t pid, int fd) {
  struct stat link {};  // Its mode shows how the file was opened.
  return lstat(procfs::path(pid, fmt::format("fd/{}", fd)).c_str(), &link) == 0 &&
         (link.st_mode & S_IWUSR) != 0;
}

namespace {

Surroundings seen_through(pid_t pid, const Process& process, const ties::Places& places,
                          bool has_just_executed) {
  Surroundings seen;
  if (std::string directory = procfs::read_link(pid, "cwd"); places.ties(directory))
    seen.directory = std::move(directory);
  for (const int fd : procfs::numbers_in(pid, "fd")) {
    std::string path = procfs::read_link(pid, fmt::format("fd/{}", fd));
    if (!path.starts_with('/') || path.starts_with("/proc/") || path.starts_with("/sys/") ||
        path.starts_with("/memfd:") || places.is_untied(path))
      continue;
    const auto [device, inode, type] = procfs::inode_behind(pid, fd).value_or(procfs::Inode{});
    if (type != S_IFIFO && !places.is_local(path)) {
      if (type == S_IFREG && is_written(pid, fd)) seen.written.push_back(std::move(path));
    } else if (path.ends_with(" (deleted)")) {
      const bool goes_along =
          type == S_IFREG && !has_just_executed && !is_open_elsewhere(process, inode, path);
      if (!goes_along) seen.deleted.push_back(std::move(path));
    } else {
      seen.open.push_back(type == S_IFIFO ? Thing{Thing::Kind::fifo, std::move(path)}
                                          : Thing::at(std::move(path)));
    }
  }
  return seen;
}

}  // namespace

Surroundings surroundings_of(const Process& process, const ties::Places& places, bool has_just_executed) {
  Surroundings seen;
  look_into(process, [&](pid_t tid) {
    seen = seen_through(tid, process, places, has_just_executed);
    return true;
  });
  return seen;
}

}  // namespace vproc::native
