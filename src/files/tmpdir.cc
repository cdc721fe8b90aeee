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
#include <thread>

#include "base/numbers.h"
#include "mounts/mount.h"
#include "os/fd.h"
#include "os/own_folder.h"

namespace vproc::files {

namespace {

std::string usual_folder_of_kept(const std::string& tmpdir) { return tmpdir + "-removed"; }

std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

// A TMPDIR's sticky bit says that it has spare folders, so that other jobs need not list the scratch folder.
OrErrno<std::string> make_spare_folder(const std::string& tmpdir) {
  const auto marked = os::open_own_folder(tmpdir);
  if (!marked) return tl::unexpected(marked.error());
  std::string path = usual_folder_of_kept(tmpdir) + "-XXXXXX";
  struct stat found {};
  if (fstat(marked->get(), &found) != 0 ||
      fchmodat(marked->get(), ".", (found.st_mode & ALLPERMS) | S_ISVTX, 0) != 0 ||
      mkdtemp(path.data()) == nullptr)
    return tl::unexpected(errno);
  return path;
}

}  // namespace

OrErrno<void> provide_own_folder(const std::string& path) {
  return os::enter_own_folder(path).map([](const os::Fd&) {});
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

// The kernel also gives a cached lookup up when any mount changes meanwhile, in whatever namespace. That may
// happen several times in a row, since a namespace's mounts come and go together.
bool Tmpdir::is_surely_there() const {
  constexpr int most_lookups = 64;
  if (path_.empty() || is_there_) return true;
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  for (int lookup = 0; lookup < most_lookups; ++lookup) {
    const os::Fd folder(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path_.c_str(), &how, sizeof how)));
    if (folder) return true;
    if (errno != EAGAIN) break;
  }
  return false;
}

// If the name is another user's, the node that began the job finds that out, and ends the job.
OrErrno<void> Tmpdir::provide() {
  while (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    if (errno != ENOSPC && errno != EDQUOT) return tl::unexpected(errno);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  is_there_ = true;
  return {};
}

std::vector<std::string> Tmpdir::folders_of_kept(const std::string& tmpdir) {
  std::vector<std::string> folders{usual_folder_of_kept(tmpdir)};
  if (struct stat found{}; lstat(tmpdir.c_str(), &found) != 0 || (found.st_mode & S_ISVTX) == 0)
    return folders;
  for (const auto& entry : entries_of(std::filesystem::path(tmpdir).parent_path())) {
    if (entry.native().starts_with(folders.front() + '-')) folders.push_back(entry);
  }
  return folders;
}

OrErrno<os::Fd> Tmpdir::provide_folder_of_kept(std::string& path) {
  path = usual_folder_of_kept(path_);
  auto usual = provide_own_folder(path).and_then([&] { return os::open_own_folder(path); });
  if (usual) return usual;
  const std::scoped_lock lock(mutex_);
  if (spare_folder_.empty()) {
    const auto made = make_spare_folder(path_);
    if (!made) return tl::unexpected(made.error());
    spare_folder_ = *made;
  }
  path = spare_folder_;
  return os::open_own_folder(path);
}

OrErrno<Tmpdir::Kept> Tmpdir::keep(const std::string& file) {
  struct stat found {};
  if (lstat(file.c_str(), &found) != 0) return tl::unexpected(errno);
  if (!S_ISREG(found.st_mode) || found.st_nlink != 1 || !is_on_file_server(file))
    return tl::unexpected(EINVAL);
  Kept kept{.inode = found.st_ino, .size = static_cast<std::uint64_t>(found.st_size)};
  const auto folder = provide_folder_of_kept(kept.folder);
  if (!folder) return tl::unexpected(folder.error());
  if (linkat(AT_FDCWD, file.c_str(), folder->get(), std::to_string(kept.inode).c_str(), 0) != 0)
    return tl::unexpected(errno);
  return kept;
}

std::vector<Tmpdir::Kept> Tmpdir::kept_files() const {
  std::vector<Kept> kept;
  for (const std::string& folder : folders_of_kept(path_)) {
    const auto opened = os::open_own_folder(folder);
    if (!opened) continue;
    for (const auto& entry : entries_of(os::path_through(*opened))) {
      const auto inode = parse_number<std::uint64_t>(entry.filename().native());
      if (struct stat found{}; inode && lstat(entry.c_str(), &found) == 0)
        kept.push_back({folder, *inode, static_cast<std::uint64_t>(found.st_size)});
    }
  }
  return kept;
}

void Tmpdir::Kept::weigh() {
  const auto opened = os::open_own_folder(folder);
  if (struct stat found{};
      opened && fstatat(opened->get(), std::to_string(inode).c_str(), &found, AT_SYMLINK_NOFOLLOW) == 0)
    size = found.st_size;
}

void Tmpdir::Kept::remove() const {
  if (const auto opened = os::open_own_folder(folder))
    unlinkat(opened->get(), std::to_string(inode).c_str(), 0);
}

}  // namespace vproc::files
