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
os::Fd copy_of(int start, const std::string& path, std::uint64_t device) {
  os::Fd copy(
      open_tree(start, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_NO_AUTOMOUNT | AT_EMPTY_PATH));
  struct statx found {};
  if (!copy || statx(copy.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &found) != 0 ||
      makedev(found.stx_dev_major, found.stx_dev_minor) != device)
    return {};
  mount_attr apart{.propagation = MS_PRIVATE};
  mount_setattr(copy.get(), "", AT_EMPTY_PATH, &apart, sizeof apart);
  return copy;
}

os::Fd open_top_of(const os::Fd& copy, const mounts::Mount& mount) {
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

// The last to let go of a file system may be kept waiting.
void replace(NfsMounts& known, NfsMounts present) {
  if (present != known)
    on_thread([gone = std::exchange(known, std::move(present))]() mutable { gone.clear(); });
}

}  // namespace

NfsMount::NfsMount(mounts::Mount mount, std::shared_ptr<const os::Fd> space)
    : mount_(std::move(mount)),
      space_(std::move(space)),
      top_(on_thread([mount = mount_, space = space_, copy = copy_] {
        if (!enter(space)) return os::Fd();
        os::Fd tree = copy_of(AT_FDCWD, mount.path, mount.device);
        const os::Fd same(fcntl(tree.get(), F_DUPFD_CLOEXEC, 0));
        {
          const std::scoped_lock lock(copy->mutex);
          copy->tree = std::move(tree);
        }
        return open_top_of(same, mount);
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
  if (is_open()) return os::await_server(top_.get());
  if (enter(space_)) os::await_server(os::Fd(open(mount_.path.c_str(), O_PATH | O_CLOEXEC)));
}

// Only a mount in the caller's namespace can be forced, so the thread takes one of its own, which goes with
// it. The descriptor keeps the mount busy, so a forced unmount only fails its requests.
std::function<void()> NfsMount::prepare_to_fail_requests() const {
  const std::scoped_lock lock(copy_->mutex);
  if (!copy_->tree || unshare(CLONE_NEWNS) != 0 ||
      ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0 ||
      move_mount(copy_->tree.get(), "", AT_FDCWD, "/", MOVE_MOUNT_F_EMPTY_PATH) != 0)
    return nullptr;
  const auto top = std::make_shared<os::Fd>(std::move(copy_->tree));
  copy_->tree = copy_of(top->get(), "", mount_.device);
  return [top] { umount2(link_to(*top).c_str(), MNT_FORCE); };
}

Devices review_nfs_mounts(NfsMounts& known, const std::shared_ptr<const os::Fd>& farm_tmp) {
  NfsMounts present;
  for (const auto& space : std::set{std::shared_ptr<const os::Fd>(), farm_tmp}) {
    const os::Mounts all = mounts_in(space);
    if (all.empty()) return {};
    for (const mounts::Mount& mount : all) {
      if (!mounts::nfs_port(mount) || present.contains(mount.device) ||
          mounts::mount_holding(mount.path, all) != &mount)
        continue;
      const auto last = known.find(mount.device);
      const bool is_known = last != known.end() && last->second->mount().id == mount.id;
      present[mount.device] = is_known ? last->second : std::make_shared<const NfsMount>(mount, space);
    }
  }
  Devices out_of_reach;
  for (const auto& [device, mount] : known) {
    if (present.try_emplace(device, mount).second) out_of_reach.insert(device);
  }
  replace(known, std::move(present));
  return out_of_reach;
}

void forget_nfs_mounts(NfsMounts& known, const Devices& devices) {
  NfsMounts rest = known;
  for (const std::uint64_t device : devices) rest.erase(device);
  replace(known, std::move(rest));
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
