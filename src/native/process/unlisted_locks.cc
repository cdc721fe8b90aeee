#include "native/process/unlisted_locks.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>

#include "mounts/verdict.h"
#include "os/mountinfo.h"

namespace vproc::native {
namespace {

constexpr Duration look_interval = 1s;

}  // namespace

UnlistedLocks::UnlistedLocks(Timers& timers, OpenFiles open_files, MayBeShared may_be_shared)
    : open_files_(std::move(open_files)),
      may_be_shared_(std::move(may_be_shared)),
      look_timer_(timers, [this] { forget_closed(); }) {}

// Most mounts say in their options where they keep locks. FUSE does not, but the kernel lists a lock there
// only if it has kept it from the mount's program.
void UnlistedLocks::on_listed(const procfs::Inode& file, const std::string& label) {
  if (file.type != S_IFREG) return;  // No other lock is ever passed on.
  const auto keeps_it_local = [&](const mounts::Mount& mount) {
    if (mount.device != file.device || !may_be_shared_(mount.path) || mount.has_option("ro")) return false;
    const mounts::Verdict verdict = judge(mount, {});
    return mount.is_fuse() ||
           (label == " FLOCK " ? verdict.keeps_flocks_local : verdict.keeps_record_locks_local);
  };
  const bool is_local = std::ranges::any_of(os::read_mounts().value_or(os::Mounts()), keeps_it_local);
  (is_local ? kept_local_ : listed_).emplace(file.device, label);
}

void UnlistedLocks::add(const procfs::Inode& file, pid_t owner, pid_t taker, bool is_exclusive) {
  locks_[{file, owner}] = {.taker = taker, .may_have_other_holders = owner == open_file && !is_exclusive};
  look_timer_.set_within(look_interval);
}

void UnlistedLocks::give_up(const procfs::Inode& file, pid_t owner, pid_t caller) {
  const auto lock = locks_.find({file, owner});
  if (lock != locks_.end() && lock->second.taker == caller && !lock->second.may_have_other_holders)
    locks_.erase(lock);
}

int UnlistedLocks::note_served(int fd, int how) {
  const std::string label = " FLOCK ";
  const pid_t taker = -fd;  // Each opening counts as a taker of its own, and as no process.
  const auto file = procfs::inode_behind(procfs::self, fd);
  if (!file || !may_hide(*file, label)) return 0;
  if ((how & LOCK_UN) != 0) {
    give_up(*file, open_file, taker);
    return 0;
  }
  if (procfs::read(procfs::self, fmt::format("fdinfo/{}", fd)).find(label) == std::string::npos) {
    add(*file, open_file, taker, (how & LOCK_EX) != 0);
    return 0;
  }
  on_listed(*file, label);
  if (!is_kept_local(*file, label)) return 0;
  flock(fd, LOCK_UN);
  return ENOLCK;
}

void UnlistedLocks::forget_closed() {
  const std::set<procfs::Inode> open = open_files_();
  for (auto lock = locks_.begin(); lock != locks_.end();) {
    const bool is_closed = !open.contains(lock->first.first);
    const bool was_closed = std::exchange(lock->second.was_closed, is_closed);
    lock = is_closed && was_closed ? locks_.erase(lock) : std::next(lock);
  }
  if (!locks_.empty()) look_timer_.set(look_interval);
}

}  // namespace vproc::native
