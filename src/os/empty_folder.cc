#include "os/empty_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <random>
#include <vector>

#include "os/own_folder.h"

namespace vproc::os {
namespace {

constexpr int deepest_step = 64;

Fd open_below(int folder, const std::string& name) {
  return Fd(::openat(folder, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// False for a mount. Builds leave folders that even their owner may not change.
bool unlock(const Fd& folder) {
  struct statx status {};
  if (!folder || ::statx(folder.get(), "", AT_EMPTY_PATH, 0, &status) != 0 ||
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)
    return false;
  ::chmod(path_through(folder).c_str(), S_IRWXU);
  return true;
}

std::vector<std::string> names_held_by(const Fd& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_through(folder), error), end; !error && entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  return names;
}

// A folder that lies too deep is moved up into `top`, for another pass. True if any was.
bool remove_to_depth(const Fd& folder, const Fd& top, int depth) {
  bool has_moved_any = false;
  for (const std::string& name : names_held_by(folder)) {
    if (::unlinkat(folder.get(), name.c_str(), 0) == 0) continue;
    const Fd below = open_below(folder.get(), name);
    if (!unlock(below)) continue;
    if (depth == deepest_step) {
      const std::string raised = "deep-" + std::to_string(std::random_device()());
      has_moved_any |= ::renameat(folder.get(), name.c_str(), top.get(), raised.c_str()) == 0;
    } else {
      has_moved_any |= remove_to_depth(below, top, depth + 1);
      ::unlinkat(folder.get(), name.c_str(), AT_REMOVEDIR);
    }
  }
  return has_moved_any;
}

void empty_whole(const Fd& top) {
  if (!unlock(top)) return;
  while (remove_to_depth(top, top, 0)) {
  }
}

}  // namespace

void remove_tree(int folder, const std::string& name) {
  if (::unlinkat(folder, name.c_str(), 0) == 0) return;
  empty_whole(open_below(folder, name));
  ::unlinkat(folder, name.c_str(), AT_REMOVEDIR);
}

void empty_folder(int folder) { empty_whole(Fd(::fcntl(folder, F_DUPFD_CLOEXEC, 0))); }

}  // namespace vproc::os
