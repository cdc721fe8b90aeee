#include "files/tmpdir.h"

#include <sys/stat.h>
#include <unistd.h>

#include "mounts/mount.h"

namespace vproc::files {

// A file server may give root's folder to nobody.
OrErrno<void> provide_own_folder(const std::string& path) {
  constexpr uid_t nobody = 65534;
  if (mkdir(path.c_str(), S_IRWXU) == 0) return {};
  struct stat found {};
  if (errno != EEXIST || lstat(path.c_str(), &found) != 0) return tl::unexpected(errno);
  const bool is_ours = found.st_uid == geteuid() || (geteuid() == 0 && found.st_uid == nobody);
  if (!S_ISDIR(found.st_mode) || !is_ours) return tl::unexpected(EEXIST);
  return {};
}

bool Tmpdir::has(std::string_view path) const {
  return !path_.empty() && mounts::is_at_or_below(path, path_);
}

// If the name is another user's, the node that began the job finds that out, and ends the job.
OrErrno<void> Tmpdir::provide() {
  if (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) return tl::unexpected(errno);
  is_there_ = true;
  return {};
}

}  // namespace vproc::files
