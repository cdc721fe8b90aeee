#include "files/same_file.h"

#include <fcntl.h>

#include <filesystem>

#include "files/operations.h"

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
  namespace fs = std::filesystem;
  const OrErrno<Reached> named = walk(shared, {.path = path, .follows_last = false});
  if (!named) return tl::unexpected(named.error());
  if (named->ends_on_own_disk || named->inode == inode) return path;
  std::error_code error;
  for (fs::directory_iterator entry(fs::path(path).parent_path(), error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const auto other = walk(shared, {.path = entry->path(), .follows_last = false});
    if (other && other->inode == inode) return entry->path();
  }
  return path.ends_with(removed_mark) ? OrErrno<std::string>(path) : tl::unexpected(ESTALE);
}

}  // namespace vproc::files
