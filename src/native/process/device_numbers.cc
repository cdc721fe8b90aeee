#include "native/process/device_numbers.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "native/trace/mounts.h"
#include "native/trace/procfs.h"
#include "native/trace/task.h"

namespace vproc::native {
namespace {

using Visible = std::map<std::string, Mount>;

constexpr std::size_t most_closed = 256;  // Nameless files whose numbers no other file may show.

bool is_kernels(const std::string& path) {
  return std::ranges::any_of(std::array{"/proc/", "/sys/", "/dev/"},
                             [&](const char* top) { return (path + '/').starts_with(top); });
}

// An automounter's own entry only stands for a mount that is not there yet.
Visible visible_to(pid_t tid) {
  Visible visible;
  for (const Mount& mount : mounts_of(tid)) {
    if (mount.type != "autofs" && !is_kernels(mount.path)) visible[mount.path] = mount;
  }
  return visible;
}

// Any other device must not pass for one of the known.
std::uint64_t choose(const DeviceNumbers& numbers, std::uint64_t real, const Visible& visible) {
  for (const auto& [path, mount] : visible) {
    const auto known = numbers.mounts.find(path);
    if (mount.device == real && known != numbers.mounts.end()) return known->second.number;
  }
  constexpr unsigned unused_majors = 1024;
  std::uint64_t number = real;
  const auto has_number = [&](const auto& entry) { return entry.second.number == number; };
  while (std::ranges::any_of(numbers.mounts, has_number))
    number = makedev(major(number) + unused_majors, minor(number));
  return number;
}

}  // namespace

DeviceNumbers DeviceNumbers::on_leaving(pid_t pid, const ties::Places& places,
                                        const std::vector<int>& nameless_fds) const {
  const Visible visible = visible_to(pid);
  if (visible.empty()) throw Refusal("its mounts cannot be read");
  DeviceNumbers image{mounts};
  for (const auto& [path, mount] : visible) {
    if (!places.is_local(path))
      image.mounts.try_emplace(path, Known{choose(*this, mount.device, visible), mount.is_served()});
  }
  DeviceNumbers here = *this;
  for (const int fd : nameless_fds) {
    const auto real = procfs::inode_behind(pid, fd);
    if (!real) throw Refusal(fmt::format("its descriptor {} cannot be looked at", fd));
    image.nameless.push_back({.known = here.show({real->device, real->number}, false, pid), .fd = fd});
  }
  for (const Nameless& earlier : nameless) {
    if (image.nameless.size() < nameless_fds.size() + most_closed &&
        std::ranges::count(image.nameless, earlier.known, &Nameless::known) == 0)
      image.nameless.push_back({earlier.known});
  }
  return image;
}

// A machine's own disk has other inodes too, and is left its own number.
void DeviceNumbers::on_arriving() {
  const Visible visible = visible_to(procfs::self);
  std::erase_if(mounts, [&](const auto& entry) {
    const auto here = visible.find(entry.first);
    return !entry.second.is_served && (here == visible.end() || !here->second.is_served());
  });
  const auto is_the_same = [&](const auto& entry) {
    const auto here = visible.find(entry.first);
    return here != visible.end() && here->second.device == entry.second.number;
  };
  if (std::ranges::all_of(mounts, is_the_same)) mounts.clear();
}

void DeviceNumbers::find_nameless(pid_t copy) {
  for (Nameless& file : nameless) {
    if (const auto real = procfs::inode_behind(copy, file.fd)) file.real = {real->device, real->number};
  }
}

// A disk gives the number of a nameless file's original to the next file that is made.
DeviceNumbers::File DeviceNumbers::show(File real, bool has_name, pid_t tid) {
  const auto moved = std::ranges::find(nameless, real, &Nameless::real);
  if (moved != nameless.end() && !has_name) return moved->known;
  const auto [entry, is_new] = shown.try_emplace(real.device);
  if (is_new) entry->second = choose(*this, real.device, visible_to(tid));
  File file{entry->second, real.inode};
  constexpr std::uint64_t unused_inodes = std::uint64_t{1} << 52;
  while (std::ranges::count(nameless, file, &Nameless::known) != 0) file.inode += unused_inodes;
  return file;
}

}  // namespace vproc::native
