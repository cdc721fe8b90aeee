#include "files/same_file.h"

#include <dirent.h>
#include <fcntl.h>

#include <filesystem>

#include "files/operations.h"
#include "mounts/mount.h"

namespace vproc::files {

std::optional<SameFile> find_same_file(SharedPaths* shared, const OpenFileStatus& wanted) {
  if (!wanted.path.starts_with('/')) return std::nullopt;
  auto place = std::make_unique<Descriptor>(open(wanted.path.c_str(), O_PATH | O_CLOEXEC));
  const OrErrno<OpenFileStatus> found = describe(*place);
  if (found && wanted.is_same_file(*found)) return SameFile{std::move(place), found->file.device};
  // This machine may have cached an older meaning of the path.
  return shared != nullptr && walk(*shared, {wanted.path}) ? find_same_file(nullptr, wanted) : std::nullopt;
}

OrErrno<std::string> present_name(SharedPaths& shared, const std::string& path, std::uint64_t inode) {
  const OrErrno<Reached> named = walk(shared, {.path = path, .follows_last = false});
  if (!named) return tl::unexpected(named.error());
  if (named->ends_on_own_disk || named->inode == inode) return path;
  if (auto other = name_in_same_folder(path, inode)) return other;
  return path.ends_with(removed_mark) ? OrErrno<std::string>(path) : tl::unexpected(ESTALE);
}

// To open a folder refreshes it.
OrErrno<std::string> name_in_same_folder(const std::string& former, std::uint64_t inode) {
  const std::filesystem::path folder = std::filesystem::path(former).parent_path();
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(folder.c_str()), closedir);
  if (listing == nullptr) return tl::unexpected(is_no_answer(errno) ? errno : ENOENT);
  while (const dirent* entry = readdir(listing.get())) {
    if (entry->d_ino != inode) continue;
    std::string path = folder / entry->d_name;
    if (path.ends_with(removed_mark) || !mounts::is_removed(path)) return path;  // No listing adds the mark.
  }
  return tl::unexpected(ENOENT);
}

}  // namespace vproc::files
