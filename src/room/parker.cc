#include "room/parker.h"

#include <algorithm>
#include <utility>

#include "room/leases.h"

namespace vproc::room {
namespace {

using State = Pproc::Freeze::State;

constexpr Duration watch_period = 100ms;  // Nothing announces a stall.
constexpr int most_stalls = 3;            // A refusal counts as so many.

}  // namespace

Parker::Parker(const Roster& roster, Timers& timers, Kernel& kernel, const Holds& holds, Mover& mover,
               ParkingLot& lot)
    : roster_(roster),
      kernel_(kernel),
      holds_(holds),
      mover_(mover),
      lot_(lot),
      step_timer_(timers,
                  [this] {
                    for (const HoldId id : std::exchange(due_, {})) {
                      if (is_parking(id)) step(id);
                    }
                  }),
      watch_timer_(timers, [this] {
        for (const auto& [id, effort] : efforts_) on_woken(id);
      }) {}

bool Parker::has_given_up(HoldId id) const {
  return failures_.contains(id) && failures_.at(id) >= most_stalls;
}

bool Parker::is_in_a_move(HoldId id) const {
  const auto is_alive = [this](Incarnation node) { return roster_.is_alive(node); };
  return mover_.has_destination(id) || std::ranges::any_of(holds_.find(id)->peers(), is_alive);
}

void Parker::park(HoldId id, Pid holder, Seniority seniority) {
  if (is_parking(id) || is_in_a_move(id)) return;
  efforts_[id] = {holder, seniority};
  Kernel::set_parked(*kernel_.find(holder), Parked{});
  mover_.stop_seeking(id);
  on_woken(id);
}

void Parker::on_woken(HoldId id) {
  due_.insert(id);
  step_timer_.set_within(0s);
  watch_timer_.set_within(watch_period);
}

// A real program runs on until it is frozen, so tenants may still come and go.
void Parker::step(HoldId id) {
  Effort& effort = efforts_.at(id);
  const Hold* hold = holds_.find(id);
  const Vproc* holder = kernel_.find(effort.holder);
  if (hold == nullptr || !hold->tenants.contains(effort.holder) || Kernel::has_died(*holder) ||
      fate_of(*holder) || Kernel::is_interrupted(*holder))
    return call_off(id);
  if (!hold->devices.empty()) return fail(id, "it holds a device", most_stalls);
  bool are_all_parked = true;
  for (const Pid pid : hold->tenants) {
    Vproc& tenant = *kernel_.find(pid);
    const Pproc::Freeze verdict = park_one(effort, tenant);
    if (verdict.state == State::refused) return fail(id, verdict.reason, most_stalls);
    if (kernel_.pproc_of(tenant).has_move_stalled())
      return fail(id, "its program or the file server has stalled", 1);
    are_all_parked &= verdict.state == State::frozen;
  }
  if (are_all_parked) hand_over(id);
}

Pproc::Freeze Parker::park_one(Effort& effort, Vproc& tenant) {
  Kernel::set_parked(tenant, Parked{});
  if (!Kernel::is_at_rest(tenant)) return {State::not_yet};
  Pproc::Freeze verdict = kernel_.pproc_of(tenant).park();
  TieKeeper* const keeper = kernel_.hooks().ties;
  if (verdict.state != State::frozen || keeper == nullptr || !keeper->may_keep(tenant)) return verdict;
  std::shared_ptr<Tie>& tie = effort.ties[tenant.pid()];
  if (tie == nullptr) {
    tie = std::make_shared<Tie>();
    keeper->release(tenant, [this, tie, id = Kernel::tenancy_of(tenant)->hold](std::string reason) {
      *tie = std::move(reason);
      on_woken(id);
    });
  }
  if (!*tie) return {State::not_yet};
  return (*tie)->empty() ? verdict : Pproc::Freeze{State::refused, "it is tied to its machine: " + **tie};
}

// As in a move, it keeps the memory that it was first granted.
void Parker::hand_over(HoldId id) {
  const Hold& hold = *holds_.find(id);
  ParkingLot::Ticket ticket{
      hold.demand, efforts_.at(id).seniority, {hold.tenants.begin(), hold.tenants.end()}};
  ticket.demand.need.memory = hold.amount.memory;
  ticket.demand.need.leeway = Need::Leeway::none;
  ticket.demand.reach = {.tags = mover_.inner_tags(hold), .failed_on = hold.demand.reach.failed_on};
  efforts_.erase(id);
  lot_.admit(ticket);
}

void Parker::fail(HoldId id, const std::string& why, int weight) {
  failures_[id] += weight;
  kernel_.add_notice(
      holds_.find(id)->demand.job,
      {.text = "a need could not be parked: " + why, .forbids_success = false, .nodes = {roster_.here()}});
  call_off(id);
}

void Parker::call_off(HoldId id) {
  efforts_.erase(id);
  const Hold* hold = holds_.find(id);
  if (hold == nullptr) return;
  for (const Pid pid : hold->tenants) {
    Vproc& tenant = *kernel_.find(pid);
    Kernel::set_parked(tenant, std::nullopt);
    if (!Kernel::has_died(tenant)) kernel_.pproc_of(tenant).thaw();
    tenant.wake();
  }
}

}  // namespace vproc::room
