#include "files/mount_table.h"

#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "os/mountinfo.h"

namespace vproc::files {

std::string in_proc(pid_t thread, std::string_view name) {
  return thread == this_process ? fmt::format("/proc/self/{}", name)
                                : fmt::format("/proc/{}/{}", thread, name);
}

void MountTable::forget_if_changed() {
  const std::scoped_lock lock(mutex_);
  if (changes_.take()) by_id_.clear();
}

OrErrno<mounts::Verdict> MountTable::verdict_on(const struct statx& thing, pid_t viewer) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = by_id_.find(thing.stx_mnt_id); known != by_id_.end()) return known->second;
  auto verdict = judge(thing, viewer);
  if (verdict) by_id_[thing.stx_mnt_id] = *verdict;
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
