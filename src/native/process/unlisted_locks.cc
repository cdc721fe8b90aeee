#include "native/process/unlisted_locks.h"

#include <fmt/format.h>
#include <sys/file.h>

namespace vproc::native {
namespace {

constexpr Duration look_interval = 1s;

}  // namespace

UnlistedLocks::UnlistedLocks(Timers& timers, OpenFiles open_files)
    : open_files_(std::move(open_files)), look_timer_(timers, [this] { forget_closed(); }) {}

void UnlistedLocks::add(const procfs::Inode& file, pid_t owner, pid_t taker, bool is_exclusive) {
  locks_[{file, owner}] = {.taker = taker, .may_have_other_holders = owner == open_file && !is_exclusive};
  look_timer_.set_within(look_interval);
}

void UnlistedLocks::give_up(const procfs::Inode& file, pid_t owner, pid_t caller) {
  const auto lock = locks_.find({file, owner});
  if (lock != locks_.end() && lock->second.taker == caller && !lock->second.may_have_other_holders)
    locks_.erase(lock);
}

void UnlistedLocks::note_served(int fd, int how) {
  const std::string label = " FLOCK ";
  const pid_t taker = -fd;  // Each opening counts as a taker of its own, and as no process.
  const auto file = procfs::inode_behind(procfs::self, fd);
  if (!file || !may_hide(*file, label)) return;
  if ((how & LOCK_UN) != 0) return give_up(*file, open_file, taker);
  if (procfs::read(procfs::self, fmt::format("fdinfo/{}", fd)).find(label) != std::string::npos)
    return on_listed(*file, label);
  add(*file, open_file, taker, (how & LOCK_EX) != 0);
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
