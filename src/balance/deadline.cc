#include "balance/deadline.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "room/evictions.h"
#include "room/kept_holds.h"

namespace vproc::balance {
namespace {

constexpr Duration pace = 100ms;
constexpr Duration longest_margin = 1s;  // For the last exits to be reported.
constexpr Duration longest_grace = 10s;  // After SIGTERM.
constexpr Duration parking_slack = 10s;
constexpr std::size_t newborns_believed = 3;
// A quarter of a gigabit link, since many machines may be reclaimed at once, and share one file server.
constexpr std::uint64_t bytes_parked_in_a_second = 30 << 20;

// A need's parent is told by its status. Any other process may answer SIGTERM by exiting with 0.
void announce(Vproc& process, bool is_need) {
  process.add_notice({.text = std::string(is_need ? "a need" : "a process") +
                              " was ended, since it could not leave a node that had to be empty",
                      .forbids_success = !is_need,
                      .nodes = {process.node()}});
}

}  // namespace

Deadline::Deadline(const Roster& roster, Timers& timers, Kernel& kernel, room::Room& room, const Drain& drain)
    : roster_(roster), timers_(timers), kernel_(kernel), room_(room), drain_(drain), timer_(timers, [this] {
        step();
      }) {
  // A stop with notice must be no worse than a crash, after which the job would be run again.
  kernel.hooks().leader_dying = [this](const Vproc& leader, Status status) {
    const bool is_lost = struck_.erase(leader.job().id) != 0 && !Kernel::is_interrupted(leader);
    return is_lost ? Status::node_failure() : status;
  };
}

void Deadline::strike(const Job& job) {
  if (job.attempt != 0 && kernel_.find(leader_of(job.id)) != nullptr) struck_.insert(job.id);
}

// When a farm's daemons stop in turn, a script outlives its frames. It must fare as if they had all stopped
// at once.
void Deadline::note_loss(Vproc& process) const {
  if (!is_stopping_ || process.job().attempt == 0) return;
  const bool is_transient = roster_.find(roster_.here())->capacity.is_transient;
  process.add_notice({.text = std::string(is_transient ? ended_by_reclaim : ended_by_stop),
                      .forbids_success = false,
                      .nodes = {process.node()}});
}

void Deadline::announce_end(const room::Hold& hold, const Lease& lease) const {
  const auto is_abandoned = [this](Pid pid) { return Kernel::tenancy_of(*kernel_.find(pid))->is_abandoned; };
  if (std::ranges::all_of(hold.tenants, is_abandoned) && hold.peers().empty()) return;
  Vproc& tenant = *kernel_.find(*hold.tenants.begin());
  const Vproc* holder = kernel_.find(lease.holder);
  const bool is_unheard = holder != nullptr
                              ? holder->ppid() == init_pid && holder->pid() != leader_of(tenant.job().id)
                              : hold.peers().empty();
  if (is_unheard) tenant.add_notice({std::string(work_lost)});
  if (lease.is_attempt && !is_unheard) return;
  announce(tenant, true);
  note_loss(tenant);
}

void Deadline::set(Duration left) {
  const Instant end = timers_.now() + left;
  if (times_ && times_->end <= end) return;
  const Duration margin = std::min(left / 10, longest_margin);
  times_ = {end, end - margin, end - margin - std::min(left / 2, longest_grace), margin,
            timers_.now() + margin};
  timer_.set(0s);
}

void Deadline::set_for_stop(Duration left) {
  is_stopping_ = true;
  set(left);
}

void Deadline::cancel() {
  if (is_stopping_) return;
  times_.reset();
  std::erase_if(struck_, [this](JobId job) { return kernel_.find(leader_of(job)) == nullptr; });
  terminated_.clear();
  elders_.reset();
  refused_newborns_.clear();
  timer_.cancel();
}

// Until the view shows the drain, an evicted frame could be given room here again.
void Deadline::step() {
  timer_.set(pace);
  if (!roster_.is_draining(roster_.here())) return;
  // Our SIGCONT only lets SIGTERM act. On its record, a stopped job stays so.
  const absl::Cleanup record_again = [this, hook = std::exchange(kernel_.hooks().leader_changed, nullptr)] {
    kernel_.hooks().leader_changed = hook;
  };
  const Instant park = time_to_park();
  for (const auto& [id, hold] : room_.holds().all()) {
    if (const Lease* lease = room_.evictions().lease_of(id)) press_need(id, hold, Lease(*lease), park);
  }
  if (timers_.now() < times_->terminate) return;
  for (const HoldId id : room_.kept_holds().frozen()) room_.kept_holds().evict_frozen(id);
  const std::vector<Vproc*> residents = kernel_.residents();
  if (!elders_) std::ranges::transform(residents, std::back_inserter(elders_.emplace()), &Vproc::pid);
  for (Vproc* process : residents) {
    const Tenancy* tenancy = Kernel::tenancy_of(*process);
    if (tenancy == nullptr || tenancy->leases.empty()) press_process(*process);
  }
}

Instant Deadline::time_to_park() const {
  std::uint64_t bytes = 0;
  for (const auto& [id, hold] : room_.holds().all()) {
    if (!room_.evictions().would_park(id)) continue;
    for (const Pid tenant : hold.tenants) bytes += kernel_.pproc_of(*kernel_.find(tenant)).footprint().memory;
  }
  const Duration writing = std::chrono::seconds(bytes / bytes_parked_in_a_second);
  return std::max(times_->park, times_->terminate - parking_slack - writing);
}

void Deadline::press_need(HoldId id, const room::Hold& hold, const Lease& lease, Instant park) {
  const Instant now = timers_.now();
  if (room_.evictions().is_parking(id) && now < times_->kill) return;
  if (now >= times_->terminate) {
    if (!lease.fate) announce_end(hold, lease);
    strike(kernel_.find(*hold.tenants.begin())->job());
    const Duration grace = std::max(times_->kill - now, Duration());
    return room_.leases().end(id, lease.holder, {Status::evicted(), SIGTERM, grace});
  }
  if (room_.evictions().would_park(id) && now >= park) return room_.evictions().evict(id, times_->kill);
  if (!lease.terms.eviction || room_.evictions().would_park(id)) return;
  // One that wants more time than there is may yet be able to move.
  const bool has_been_refused =
      std::ranges::any_of(hold.tenants, [this](Pid tenant) { return drain_.was_refused(tenant); });
  const Instant for_its_grace = times_->kill - lease.terms.eviction->grace;
  const Instant due = has_been_refused ? std::min(for_its_grace, times_->terminate) : times_->terminate;
  if (now >= due - times_->lead) room_.evictions().evict(id, times_->kill);
}

// A program that keeps forking and exiting has no process that lives long enough to be taken for stuck. Its
// job is believed once several of its processes, all born and gone by now, have been refused.
bool Deadline::is_elusive(Vproc& process) {
  if (kernel_.pproc_of(process).kind() != HostKind::native ||
      std::ranges::binary_search(*elders_, process.pid()))
    return false;
  std::set<Pid>& refused = refused_newborns_[process.job().id];
  const auto has_gone = [this](Pid pid) { return kernel_.find(pid) == nullptr; };
  if (!std::ranges::all_of(refused, has_gone)) return false;
  if (refused.size() == newborns_believed) return true;
  if (drain_.was_refused(process.pid())) refused.insert(process.pid());
  return false;
}

// A script that can move is never ended, however short the time.
void Deadline::press_process(Vproc& process) {
  if (room::is_in_lot(process)) {
    if (timers_.now() >= times_->end && drain_.is_stuck(process.pid())) process.exit(Status::evicted());
    return;
  }
  const bool is_slow = kernel_.pproc_of(process).move_cost() != 0 && drain_.is_moving(process.pid());
  const bool is_time_to_kill = timers_.now() >= times_->kill && !is_stopping_;
  const bool cannot_wait = is_elusive(process) && is_time_to_kill;
  if (!is_slow && !cannot_wait && !drain_.is_stuck(process.pid())) return;
  const Uid user = process.job().uid;
  // One that has died loses nothing: it only waits, as for its writes to land.
  if (!Kernel::has_died(process) && terminated_.insert(process.pid()).second) {
    announce(process, false);
    note_loss(process);
    strike(process.job());
    if (cannot_wait) return process.raise({.signal = SIGKILL, .uid = user});
    process.raise({.signal = SIGTERM, .uid = user});
    if (Kernel::is_stopped(process)) process.raise({.signal = SIGCONT, .uid = user});
  } else if (is_time_to_kill) {
    process.raise({.signal = SIGKILL, .uid = user});
  }
}

}  // namespace vproc::balance
