#include "room/parker.h"

#include <algorithm>
#include <utility>

namespace vproc::room {
namespace {

using State = Pproc::Freeze::State;

constexpr Duration watch_period = 100ms;  // Nothing announces a stall.
constexpr int most_stalls = 3;            // A refusal counts as so many.

}  // namespace

struct Parker::ParkRest {
  static constexpr std::string_view name = "ParkRestOfNeed";
  HoldId hold;
};

struct Parker::RestParked {
  static constexpr std::string_view name = "RestOfNeedParked";
  HoldId hold;
  std::optional<std::vector<Pid>> parked;  // Otherwise they run on.
};

Parker::Parker(const Roster& roster, Timers& timers, Post& post, Kernel& kernel, const Holds& holds,
               Leases& leases, Mover& mover, ParkingLot& lot)
    : roster_(roster),
      post_(post),
      kernel_(kernel),
      holds_(holds),
      leases_(leases),
      mover_(mover),
      lot_(lot),
      step_timer_(timers,
                  [this] {
                    for (const HoldId id : std::exchange(due_, {})) {
                      if (is_parking(id)) step(id);
                    }
                  }),
      watch_timer_(timers, [this] {
        for (auto& [id, effort] : efforts_) {
          effort.has_just_told = false;
          on_woken(id);
        }
      }) {
  post.on<ParkRest>([this](Incarnation from, const ParkRest& order) { on(from, order); });
  post.on<RestParked>([this](Incarnation from, const RestParked& answer) { on(from, answer); });
}

bool Parker::has_given_up(HoldId id) const {
  return failures_.contains(id) && failures_.at(id) >= most_stalls;
}

bool Parker::is_in_a_move(HoldId id) const {
  const std::multiset<Incarnation>& awaited = holds_.find(id)->awaited;
  return mover_.has_destination(id) || awaited.size() != awaited.count(roster_.self());
}

void Parker::park(HoldId id, Pid holder, Seniority seniority) {
  if (is_parking(id) || is_in_a_move(id)) return;
  efforts_[id] = {holder, seniority};
  Kernel::set_parked(*kernel_.find(holder), Parked{});
  mover_.stop_seeking(id);
  on_woken(id);
}

void Parker::on(Incarnation from, const ParkRest& order) {
  const Hold* hold = holds_.find(order.hold);
  if (hold == nullptr) return post_.send(from, RestParked{order.hold, std::vector<Pid>()});
  const auto is_third = [&](Incarnation node) { return node != from && roster_.is_alive(node); };
  if (is_parking(order.hold) || is_in_a_move(order.hold) || std::ranges::any_of(hold->peers(), is_third))
    return post_.send(from, RestParked{order.hold});
  efforts_[order.hold] = {.asker = from};
  mover_.stop_seeking(order.hold);
  step(order.hold);
  on_woken(order.hold);
}

void Parker::on(Incarnation from, const RestParked& answer) {
  const auto found = efforts_.find(answer.hold);
  if (found == efforts_.end()) return;
  Effort& effort = found->second;
  if (!effort.unanswered || effort.unanswered->erase(from) == 0) return;
  if (!answer.parked) return fail(answer.hold, "some of it is on another node, and cannot be", 1);
  effort.parked_elsewhere.insert(effort.parked_elsewhere.end(), answer.parked->begin(), answer.parked->end());
  on_woken(answer.hold);
}

bool Parker::is_to_go_on(HoldId id) const {
  const Effort& effort = efforts_.at(id);
  const Hold* hold = holds_.find(id);
  const auto is_dead = [this](Incarnation node) { return !roster_.is_alive(node); };
  if (hold == nullptr || (effort.unanswered && std::ranges::any_of(*effort.unanswered, is_dead)))
    return false;
  if (!effort.asker &&
      (!hold->tenants.contains(effort.holder) || Kernel::has_died(*kernel_.find(effort.holder))))
    return false;
  return std::ranges::none_of(hold->tenants, [this](Pid pid) {
    const Vproc& tenant = *kernel_.find(pid);
    return fate_of(tenant) || Kernel::is_interrupted(tenant) || Kernel::tenancy_of(tenant)->leases.empty();
  });
}

bool Parker::is_rest_parked(HoldId id) {
  std::optional<std::set<Incarnation>>& unanswered = efforts_.at(id).unanswered;
  if (!unanswered) {
    unanswered = holds_.find(id)->peers();
    std::erase_if(*unanswered, [this](Incarnation node) { return !roster_.is_alive(node); });
    for (const Incarnation peer : *unanswered) post_.send(peer, ParkRest{id});
  }
  return unanswered->empty();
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
  if (!is_to_go_on(id)) return call_off(id);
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
  if (!are_all_parked || is_in_a_move(id)) return;
  if (effort.asker || (is_rest_parked(id) && is_freeze_noted(effort))) hand_over(id);
}

// If no answer comes, the need is parked all the same. With no stamps, it will start afresh.
bool Parker::is_freeze_noted(Effort& effort) {
  if (effort.tellings_left == 0) return true;
  if (std::exchange(effort.has_just_told, true)) return false;
  --effort.tellings_left;
  tell_of_freeze(*kernel_.find(effort.holder));
  return false;
}

void Parker::on_freeze_noted(HoldId id) {
  if (!is_parking(id)) return;
  efforts_.at(id).tellings_left = 0;
  on_woken(id);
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
  const Effort effort = std::move(efforts_.extract(id).mapped());
  ParkingLot::Ticket ticket{hold.demand, effort.seniority, effort.parked_elsewhere};
  const std::vector<Pid> here(hold.tenants.begin(), hold.tenants.end());
  ticket.company.insert(ticket.company.end(), here.begin(), here.end());
  ticket.demand.need.memory = hold.amount.memory;
  ticket.demand.need.is_memory_fixed = true;
  ticket.demand.reach = {.tags = mover_.inner_tags(hold), .failed_on = hold.demand.reach.failed_on};
  lot_.admit(here, ticket);
  if (effort.asker) post_.send(*effort.asker, RestParked{id, here});
}

void Parker::fail(HoldId id, const std::string& why, int weight) {
  if (holds_.find(id) == nullptr) return call_off(id);
  failures_[id] += weight;
  kernel_.add_notice(
      holds_.find(id)->demand.job,
      {.text = "a need could not be parked: " + why, .forbids_success = false, .nodes = {roster_.here()}});
  call_off(id);
}

void Parker::call_off(HoldId id) {
  const Effort effort = std::move(efforts_.extract(id).mapped());
  if (effort.asker) post_.send(*effort.asker, RestParked{id});
  const Hold* hold = holds_.find(id);
  if (hold == nullptr) return;
  for (const Pid pid : hold->tenants) {
    Vproc& tenant = *kernel_.find(pid);
    Kernel::set_parked(tenant, std::nullopt);
    if (!Kernel::has_died(tenant)) kernel_.pproc_of(tenant).thaw();
    tenant.wake();
  }
  const bool may_be_parted =
      !effort.parked_elsewhere.empty() || (effort.unanswered && !effort.unanswered->empty());
  if (may_be_parted) leases_.end(id, effort.holder, {Status::evicted()});
}

}  // namespace vproc::room
