#include "os/flush.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace vproc::os {

OrErrno<Fd> open_folder_on(std::uint64_t device, const std::string& path) {
  Fd folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct statx found {};
  if (!folder || statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &found) != 0)
    return tl::unexpected(errno);
  if (makedev(found.stx_dev_major, found.stx_dev_minor) != device) return tl::unexpected(ENOENT);
  return folder;
}

// FUSE tells its server of a folder's fsync, and not of syncfs.
void flush_file_system(const Fd& folder) {
  syncfs(folder.get());
  fsync(folder.get());
}

void await_server(const Fd& folder) {
  struct statfs space {};
  fstatfs(folder.get(), &space);
}

}  // namespace vproc::os
