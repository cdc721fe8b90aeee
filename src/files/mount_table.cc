#include "files/mount_table.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <functional>

#include "os/mountinfo.h"

namespace vproc::files {

std::string in_proc(pid_t thread, std::string_view name) {
  return thread == this_process ? fmt::format("/proc/self/{}", name)
                                : fmt::format("/proc/{}/{}", thread, name);
}

void MountTable::forget_if_changed() {
  const std::scoped_lock lock(mutex_);
  if (!changes_.take()) return;
  by_id_.clear();
  if (points_.empty()) return bare_.clear();
  const OrErrno<os::Mounts> all = os::read_mounts();
  if (all) bare_ = mounts::bare_folders(points_, *all);
  if (!all) changes_ = {};  // So that it is tried again.
}

void MountTable::share(std::map<std::string, std::string> points) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(points_, std::move(points)) != points_) changes_ = {};
}

bool MountTable::has_bare_folder() {
  if (const std::scoped_lock lock(mutex_); points_.empty()) return false;
  forget_if_changed();
  const std::scoped_lock lock(mutex_);
  return !bare_.empty();
}

std::optional<mounts::Verdict> MountTable::verdict_if_bare(std::string_view path, bool only_looks) {
  const std::scoped_lock lock(mutex_);
  const auto folder = std::ranges::find_if(bare_, std::bind_front(mounts::is_at_or_below, path));
  if (folder == bare_.end() || (only_looks && *folder == path)) return std::nullopt;
  return mounts::Verdict{mounts::Coherence::refused,
                         fmt::format("a machine lacks the shared folder {}: mount it there", *folder)};
}

OrErrno<mounts::Verdict> MountTable::verdict_on(const struct statx& thing, pid_t viewer) {
  const std::scoped_lock lock(mutex_);
  const std::pair id(thing.stx_mnt_id, makedev(thing.stx_dev_major, thing.stx_dev_minor));
  if (const auto known = by_id_.find(id); known != by_id_.end()) return known->second;
  auto verdict = judge(thing, viewer);
  if (verdict) by_id_[id] = *verdict;
  return verdict;
}

// No list has a mount that was detached, or that holds a changed root. Another mount of the same device
// speaks for it, and failing that a refresh does no harm.
OrErrno<mounts::Verdict> MountTable::judge(const struct statx& thing, pid_t viewer) const {
  std::vector<mounts::Mount> all;
  for (const pid_t thread : {viewer, this_process}) {
    auto listed = os::read_mounts(in_proc(thread, "mountinfo"));
    if (!listed) return tl::unexpected(listed.error());
    std::ranges::move(*listed, std::back_inserter(all));
    const auto own = std::ranges::find(all, thing.stx_mnt_id, &mounts::Mount::id);
    if (own != all.end()) return mounts::judge(*own, declared_);
  }
  const auto twin =
      std::ranges::find(all, makedev(thing.stx_dev_major, thing.stx_dev_minor), &mounts::Mount::device);
  return twin != all.end()
             ? mounts::judge(*twin, declared_)
             : mounts::Verdict{.coherence = mounts::Coherence::refreshable, .keeps_pages = true};
}

}  // namespace vproc::files
