#include "spawner/cover.h"

#include <sys/mount.h>

#include <algorithm>
#include <filesystem>

#include "spawner/proc_mount.h"

namespace vproc::spawner {
namespace {

os::Fd empty_mount() {
  const os::Fd context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context || fsconfig(context.get(), FSCONFIG_SET_STRING, "mode", "0", 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
    return {};
  return os::Fd(fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
}

}  // namespace

bool cover(std::string_view place, const os::Fd& with) {
  std::error_code error;
  std::filesystem::path below = std::filesystem::canonical(place, error);
  while (mount(nullptr, below.c_str(), nullptr, MS_SLAVE, nullptr) != 0) {
    if (errno != EINVAL || !below.has_relative_path()) return false;
    below = below.parent_path();
  }
  return attach(with, std::string(place).c_str());
}

bool cover_local_places(const std::vector<std::string>& places) {
  return std::ranges::all_of(places, [](const std::string& place) {
    std::error_code missing;
    const std::filesystem::path folder = std::filesystem::canonical(place, missing);
    if (!std::filesystem::is_directory(folder, missing)) return true;
    const os::Fd empty = empty_mount();
    return empty && cover(folder.native(), empty);
  });
}

}  // namespace vproc::spawner
