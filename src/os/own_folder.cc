#include "os/own_folder.h"

#include <unistd.h>

#include <algorithm>

namespace vproc::os {

OrErrno<Fd> open_folder_if(const std::function<bool(const struct stat&)>& is_ours, const std::string& path,
                           int start) {
  Fd folder(openat(start, path.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!folder) return tl::unexpected(errno == ENOTDIR ? EEXIST : errno);
  struct stat found {};
  if (fstat(folder.get(), &found) != 0) return tl::unexpected(errno);
  if (!is_ours(found)) return tl::unexpected(EEXIST);
  return folder;
}

OrErrno<Fd> open_folder_of(std::initializer_list<uid_t> owners, const std::string& path, int start) {
  return open_folder_if(
      [&](const struct stat& found) { return std::ranges::count(owners, found.st_uid) != 0; }, path, start);
}

OrErrno<Fd> open_own_folder(const std::string& path) {
  return open_folder_of({geteuid(), geteuid() == 0 ? nobody : geteuid()}, path);
}

// A file server may give the folder that we have just made to any user.
OrErrno<Fd> enter_own_folder(const std::string& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0)
    return errno == EEXIST ? open_own_folder(path) : tl::unexpected(errno);
  return open_folder_if([](const struct stat&) { return true; }, path);
}

}  // namespace vproc::os
