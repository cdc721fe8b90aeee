#include "spawner/mount_table.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "ties/places.h"

namespace vproc::spawner {
namespace {

bool has(const Mounts& mounts, const Mount& wanted) {
  return std::ranges::any_of(mounts, [&](const Mount& mount) {
    return mount.path == wanted.path && mount.device == wanted.device && mount.root == wanted.root;
  });
}

bool is_ours_to_copy(const Mount& mount, const Mounts& all, bool has_farms_tmp) {
  if (has_farms_tmp && ties::is_replaced(mount.path)) return false;
  const auto parent = std::ranges::find(all, mount.parent, &Mount::id);
  return !is_in_proc(mount) && parent != all.end() && !parent->is_shared;
}

// A user may own the folders on the way, and must not be able to lead us elsewhere.
os::Fd open_place(const std::string& path) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  return os::Fd(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
}

// Invalid if another mount covers it, or has taken its place.
os::Fd copy_of(const Mount& mount) {
  const os::Fd top = open_place(mount.path);
  struct statx found {};
  if (statx(top.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &found) != 0 ||
      found.stx_mnt_id != mount.id)
    return {};
  return os::Fd(open_tree(top.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
}

// Through the descriptor, which `real_proc` names without a look at the job's own /proc.
void unmount(const Mount& mount, const os::Fd& real_proc) {
  const os::Fd top = open_place(mount.path);
  if (top && fchdir(real_proc.get()) == 0) umount2(fmt::format("self/fd/{}", top.get()).c_str(), MNT_DETACH);
}

}  // namespace

void copy_changes(const Mounts& before, const Mounts& now, const JobMounts& job, bool has_farms_tmp) {
  const os::Fd real_proc(open("/proc", O_PATH | O_CLOEXEC));
  std::vector<std::pair<const Mount*, os::Fd>> added;
  for (const Mount& mount : now) {
    if (is_ours_to_copy(mount, now, has_farms_tmp) && !has(before, mount))
      added.emplace_back(&mount, copy_of(mount));
  }
  if (!job.enter()) return;
  const Mounts jobs = os::read_mounts(os::Fd(openat(real_proc.get(), "self/mountinfo", O_RDONLY | O_CLOEXEC)))
                          .value_or(Mounts());
  for (const Mount& mount : std::views::reverse(before)) {
    if (is_ours_to_copy(mount, before, has_farms_tmp) && !has(now, mount) && has(jobs, mount))
      unmount(mount, real_proc);
  }
  for (const auto& [mount, copy] : added) {
    if (!copy || has(jobs, *mount)) continue;
    move_mount(copy.get(), "", open_place(mount->path).get(), "",
               MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH);
  }
}

}  // namespace vproc::spawner
