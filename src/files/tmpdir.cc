#include "files/tmpdir.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "mounts/mount.h"
#include "os/fd.h"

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

bool is_on_file_server(const std::string& path) {
  constexpr std::array<std::uint32_t, 5> servers{NFS_SUPER_MAGIC, FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                                                 SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC};
  struct statfs mount {};
  return statfs(path.c_str(), &mount) == 0 &&
         std::ranges::count(servers, static_cast<std::uint32_t>(mount.f_type)) != 0;
}

bool Tmpdir::has(std::string_view path) const {
  return !path_.empty() && mounts::is_at_or_below(path, path_);
}

bool Tmpdir::is_surely_there() const {
  if (path_.empty() || is_there_) return true;
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  return static_cast<bool>(
      os::Fd(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path_.c_str(), &how, sizeof how))));
}

// If the name is another user's, the node that began the job finds that out, and ends the job.
OrErrno<void> Tmpdir::provide() {
  if (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) return tl::unexpected(errno);
  is_there_ = true;
  return {};
}

OrErrno<Tmpdir::Kept> Tmpdir::keep(const std::string& file) const {
  struct stat found {};
  if (lstat(file.c_str(), &found) != 0) return tl::unexpected(errno);
  if (!S_ISREG(found.st_mode) || found.st_nlink != 1 || !is_on_file_server(file))
    return tl::unexpected(EINVAL);
  const std::string folder = folder_of_kept(path_);
  const Kept kept{folder + '/' + std::to_string(found.st_ino), found.st_ino,
                  static_cast<std::uint64_t>(found.st_size)};
  return provide_own_folder(folder).and_then([&]() -> OrErrno<Kept> {
    if (link(file.c_str(), kept.path.c_str()) != 0) return tl::unexpected(errno);
    return kept;
  });
}

std::vector<Tmpdir::Kept> Tmpdir::kept_files() const {
  std::vector<Kept> kept;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_of_kept(path_), error), end; !error && entry != end;
       entry.increment(error)) {
    if (struct stat found{}; lstat(entry->path().c_str(), &found) == 0)
      kept.push_back({entry->path(), found.st_ino, static_cast<std::uint64_t>(found.st_size)});
  }
  return kept;
}

}  // namespace vproc::files
