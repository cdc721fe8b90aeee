#include "room/flushes.h"

#include <algorithm>

namespace vproc::room {
namespace {

constexpr Duration review_interval = 50ms;
constexpr Duration patience_with_room = 2s;

}  // namespace

Flushes::Flushes(Timers& timers, Kernel& kernel, Hooks hooks)
    : timers_(timers), kernel_(kernel), hooks_(std::move(hooks)), timer_(timers, [this] { review(); }) {}

bool Flushes::is_given_up(const Vproc& holder, Sequel sequel) {
  if (Kernel::is_interrupted(holder)) return true;
  if (sequel == Sequel::jobs_attempt) return Kernel::is_job_killed(holder);
  return sequel == Sequel::needs_attempt ? holder.ppid() == init_pid : Kernel::has_had_sigkill(holder);
}

bool Flushes::awaits(Vproc& tenant, Status status, std::function<void()> then) {
  const Pid holder = tenant.pid();
  const std::vector<Lease>& leases = Kernel::tenancy_of(tenant)->leases;
  const auto lease = std::ranges::find(leases, holder, &Lease::holder);
  if (lease == leases.end() || flushed_.contains(holder)) return false;
  // The job's next attempt may be running already, and waits only until this process has gone.
  const bool is_survivor = Kernel::tenancy_of(tenant)->is_spared && tenant.job().may_overlap;
  const Sequel sequel = is_survivor         ? Sequel::jobs_attempt
                        : lease->is_attempt ? Sequel::needs_attempt
                                            : Sequel::none;
  if (is_given_up(tenant, sequel)) return false;
  if (!lease->fate && !lease->terms.may_repeat_after(status) && !is_survivor) return false;
  if (!hooks_.flush(tenant.job().id, lifetime_.guard([this, holder] { release(holder); }))) return false;
  waits_[holder] = {status, sequel, timers_.now(), std::move(then)};
  timer_.set_within(review_interval);
  return true;
}

void Flushes::review() {
  std::vector<Pid> given_up;
  for (const auto& [pid, wait] : waits_) {
    Vproc& holder = *kernel_.find(pid);
    if (is_given_up(holder, wait.sequel)) {
      given_up.push_back(pid);
    } else if (Kernel::tenancy_of(holder) != nullptr && timers_.now() >= wait.since + patience_with_room) {
      hooks_.vacate(holder, wait.status);
    }
  }
  for (const Pid holder : given_up) release(holder);
  if (!waits_.empty()) timer_.set_within(review_interval);
}

void Flushes::release(Pid holder) {
  const auto wait = waits_.extract(holder);
  if (!wait) return;
  if (Kernel::tenancy_of(*kernel_.find(holder)) != nullptr) flushed_.insert(holder);
  wait.mapped().then();
}

}  // namespace vproc::room
