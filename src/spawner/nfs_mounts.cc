#include "spawner/nfs_mounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "mounts/nfs.h"
#include "os/flush.h"

namespace vproc::spawner {
namespace {

bool enter(const std::shared_ptr<const os::Fd>& space) {
  return space == nullptr || (unshare(CLONE_FS) == 0 && setns(space->get(), CLONE_NEWNS) == 0);
}

std::string link_to(const os::Fd& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

// Without root there is no copy, and no gate either, so the mount can be opened when it is needed.
os::Fd open_top_of_copy(const mounts::Mount& mount) {
  const os::Fd copy(
      open_tree(AT_FDCWD, mount.path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_NO_AUTOMOUNT));
  struct stat status {};
  if (!copy) return {};
  OrErrno<os::Fd> top = os::open_folder_on(mount.device, link_to(copy));
  if (top || fstat(copy.get(), &status) != 0) return std::move(top).value_or(os::Fd());
  setfsgid(status.st_gid);  // For this thread, since the server squashes root.
  setfsuid(status.st_uid);
  return os::open_folder_on(mount.device, link_to(copy)).value_or(os::Fd());
}

os::Mounts mounts_in(const std::shared_ptr<const os::Fd>& space) {
  const auto read = [space] {
    return enter(space) ? os::read_mounts("/proc/thread-self/mountinfo") : os::Mounts();
  };
  return on_thread(read).get().value_or(os::Mounts());
}

}  // namespace

NfsMount::NfsMount(mounts::Mount mount, std::shared_ptr<const os::Fd> space)
    : mount_(std::move(mount)), space_(std::move(space)), top_(on_thread([mount = mount_, space = space_] {
        return enter(space) ? open_top_of_copy(mount) : os::Fd();
      })) {}

bool NfsMount::is_ours() const {
  const std::string device = fmt::format("{}:{}", major(mount_.device), minor(mount_.device));
  std::ifstream volumes("/proc/self/net/nfsfs/volumes");
  return mount_.is_fuse() || std::count(std::istream_iterator<std::string>(volumes), {}, device) != 0;
}

bool NfsMount::is_open() const { return is_ready(top_) && top_.get(); }

void NfsMount::flush() const {
  if (is_open()) return os::flush_file_system(top_.get());
  if (geteuid() != 0) {
    if (const auto top = os::open_folder_on(mount_.device, mount_.path)) return os::flush_file_system(*top);
  }
  sync();
}

void NfsMount::await_server() const {
  if (enter(space_)) os::await_server(os::Fd(open(mount_.path.c_str(), O_PATH | O_CLOEXEC)));
}

// The descriptor keeps the mount busy, so a forced unmount only fails its requests.
std::function<void()> NfsMount::prepare_to_fail_requests() const {
  const auto top =
      std::make_shared<os::Fd>(enter(space_) ? open(mount_.path.c_str(), O_PATH | O_CLOEXEC) : -1);
  struct statx found {};
  if (statx(top->get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &found) != 0 ||
      makedev(found.stx_dev_major, found.stx_dev_minor) != mount_.device)
    return [] {};
  return [top] { umount2(link_to(*top).c_str(), MNT_FORCE); };
}

void review_nfs_mounts(NfsMounts& known, const std::shared_ptr<const os::Fd>& farm_tmp) {
  NfsMounts present;
  for (const auto& space : std::set{std::shared_ptr<const os::Fd>(), farm_tmp}) {
    const os::Mounts all = mounts_in(space);
    if (all.empty()) return;
    for (const mounts::Mount& mount : all) {
      if (!mounts::nfs_port(mount) || present.contains(mount.device) ||
          mounts::mount_holding(mount.path, all) != &mount)
        continue;
      const auto last = known.find(mount.device);
      const bool is_known = last != known.end() && last->second->mount().id == mount.id;
      present[mount.device] = is_known ? last->second : std::make_shared<const NfsMount>(mount, space);
    }
  }
  // The last to let go of a file system may be kept waiting.
  if (present != known) on_thread([gone = std::exchange(known, present)]() mutable { gone.clear(); });
}

Devices devices_of(const NfsMounts& mounts) {
  Devices devices;
  for (const auto& [device, mount] : mounts) devices.insert(device);
  return devices;
}

Ports ports_of(const NfsMounts& mounts) {
  Ports ports;
  for (const auto& [device, mount] : mounts) ports.insert(*mounts::nfs_port(mount->mount()));
  return ports;
}

}  // namespace vproc::spawner
