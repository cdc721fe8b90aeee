#include "streams/holder/unlocks.h"

namespace vproc::streams {
namespace {

constexpr Duration look_interval = 250ms;

}  // namespace

Unlocks::Unlocks(Timers& timers, Kernel& kernel, Holdings& holdings)
    : kernel_(kernel), holdings_(holdings), timer_(timers, [this] { pass_for_the_killed(); }) {}

bool Unlocks::hold_up_exit(Vproc& self) {
  if (const auto known = exits_.find(self.pid()); known != exits_.end()) {
    if (!known->second) return true;
    exits_.erase(known);
    return false;
  }
  if (kernel_.pproc_of(self).kind() == HostKind::native) holdings_.watch_unlocks(self.job().id);
  const KernelHooks::Confirm closes = holdings_.take_watched_unlocks();
  if (closes == nullptr) return false;
  exits_[self.pid()] = false;
  timer_.set_within(look_interval);
  closes([this, pid = self.pid()] {
    exits_[pid] = true;
    if (Vproc* dying = kernel_.find(pid)) dying->wake();
  });
  return true;
}

void Unlocks::pass_for_the_killed() {
  for (const auto& [pid, may_go] : decltype(exits_)(exits_)) {
    const Vproc* dying = kernel_.find(pid);
    if (may_go || dying == nullptr) continue;
    timer_.set_within(look_interval);
    if (!Kernel::has_had_sigkill(*dying) || !holdings_.has_slow_unlock(dying->job().id)) continue;
    kernel_.add_notice(dying->job().id, {"a process was killed while a file server was slow to close a file "
                                         "that was locked, so the lock may have outlasted it"});
    holdings_.give_up_slow_unlocks(dying->job().id);
  }
}

}  // namespace vproc::streams
