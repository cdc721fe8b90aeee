#include "room/holds.h"

#include "base/callbacks.h"
#include "base/invariant.h"
#include "room/devices.h"

namespace vproc::room {

Holds::Holds(Roster& roster, Timers& timers, Post& post, Liaison& liaison)
    : roster_(roster), timers_(timers), post_(post), liaison_(liaison) {
  post.on<Reserve>([this](Incarnation, const Reserve& order) { on(order); });
  post.on<NoneLeft>([this](Incarnation from, NoneLeft news) { note_none_at(news.hold, from); });
  roster.on_change([this](const ViewChange& change) { on(change); });
  add_listener(liaison.called, [this] { report(); });
}

void Holds::report() {
  Holdings holdings{.liens = liens_};
  for (const auto& [id, hold] : holds_)
    holdings.rows.push_back({id, hold.demand, hold.amount, timers_.now() - hold.since});
  liaison_.tell(std::move(holdings));
}

const Hold* Holds::find(HoldId id) const {
  const auto found = holds_.find(id);
  return found == holds_.end() ? nullptr : &found->second;
}

Devices Holds::free_devices() const {
  Devices free = named_devices_;
  if (free.empty()) free = numbered_devices(roster_.find(roster_.here())->capacity.devices.or_blank());
  for (const auto& [id, hold] : holds_) remove_devices(free, hold.devices);
  return free;
}

void Holds::on(const Reserve& order) {
  if (!liaison_.follows(order.tenure)) return;
  const Grant& grant = order.grant;
  const Member& self = *roster_.find(roster_.here());
  const bool has_source = roster_.is_alive(order.source);
  if (!holds_.contains(grant.hold)) {
    Demand demand = grant.demand;
    Need& need = demand.need;
    if (order.memory != 0) need.memory = order.memory;
    const Amount amount = need.on(self.capacity);
    const Devices free = need.devices.empty() ? Devices() : free_devices();
    const bool fits = need.suits(self.capacity) && Amount::of(self.capacity).covers(held_ + amount) &&
                      covers(count_devices(free), need.devices);
    const bool is_welcome =
        self.takes_needs() || (order.is_to_thing && self.takes_work) ||
        (!grant.is_move && order.source == roster_.self() && grant.demand.is_stuck_on(self, roster_.view()));
    if (!fits || !is_welcome || !has_source || order.is_booked) {
      RARE("node refuses what the matcher has chosen it for");
      if (!order.is_booked) liaison_.tell(Released{grant.hold});
      if (grant.is_move) post_.send(order.source, NoRoom{grant.hold, false});
      return;
    }
    held_ = held_ + amount;
    holds_[grant.hold] = {demand, amount, timers_.now() - order.age, pick_devices(free, need.devices)};
  }
  if (!has_source) return;
  holds_.at(grant.hold).awaited.insert(order.source);
  if (grant.is_move) holds_.at(grant.hold).juniors_at.insert(order.source);
  post_.send(order.source, grant);
}

// Nothing more arrives from a node once a view has declared it dead.
void Holds::on(const ViewChange& change) {
  if (change.died.none()) return;
  std::vector<HoldId> abandoned;
  for (auto& [id, hold] : holds_) {
    if (std::erase_if(hold.awaited, [&](Incarnation node) { return !roster_.is_alive(node); }) != 0)
      abandoned.push_back(id);
  }
  for (const HoldId id : abandoned) {
    RARE("room was granted to a node that died");
    release_if_unused(id);
  }
}

bool Holds::enter(HoldId id, Pid tenant) {
  const auto found = holds_.find(id);
  if (found == holds_.end()) return false;
  found->second.tenants.insert(tenant);
  return true;
}

void Holds::leave(HoldId id, Pid tenant) {
  const auto found = holds_.find(id);
  if (found == holds_.end()) return;
  found->second.tenants.erase(tenant);
  release_if_unused(id);
}

void Holds::pin(HoldId id) { holds_.at(id).awaited.insert(roster_.self()); }

void Holds::settle(HoldId id, Incarnation source) {
  const auto found = holds_.find(id);
  if (found == holds_.end()) return;
  std::multiset<Incarnation>& awaited = found->second.awaited;
  if (const auto entry = awaited.find(source); entry != awaited.end()) awaited.erase(entry);
  release_if_unused(id);
}

void Holds::note_elders_at(HoldId id, Incarnation node) {
  if (const auto found = holds_.find(id); found != holds_.end()) found->second.elders_at.insert(node);
}

void Holds::note_none_at(HoldId id, Incarnation node) {
  const auto found = holds_.find(id);
  if (found == holds_.end()) return;
  found->second.elders_at.erase(node);
  found->second.juniors_at.erase(node);
}

void Holds::vacate(HoldId id) {
  Hold& hold = holds_.at(id);
  held_ = held_ - std::exchange(hold.amount, {});
  hold.demand.need = hold.demand.need.without_room();
  liaison_.tell(Vacated{id});
}

bool Holds::restore(HoldId id, const Demand& demand, const Devices& devices, Duration age) {
  const Capacity& capacity = roster_.find(roster_.here())->capacity;
  const Amount amount = demand.need.on(capacity);
  Devices missing = devices;
  remove_devices(missing, free_devices());
  if (holds_.contains(id) || !Amount::of(capacity).covers(held_ + amount) ||
      !std::ranges::all_of(missing, [](const auto& kind) { return kind.second.empty(); }))
    return false;
  held_ = held_ + amount;
  holds_[id] = {demand, amount, timers_.now() - age, devices};
  pin(id);
  return true;
}

void Holds::pass_to(HoldId id, JobId job) {
  Hold& hold = holds_.at(id);
  if (std::exchange(hold.demand.job, job) == job) return;
  liaison_.tell(Holdings{.rows = {{id, hold.demand, hold.amount, timers_.now() - hold.since}}});
}

void Holds::set_lien(HoldId id, const Counts& counts) {
  const bool has_changed = counts.empty() ? liens_.erase(id) != 0 : liens_.try_emplace(id, counts).second;
  if (has_changed) liaison_.tell(Lien{id, counts});
}

void Holds::release_if_unused(HoldId id) {
  const Hold& hold = holds_.at(id);
  if (!hold.tenants.empty() || !hold.awaited.empty()) return;
  INVARIANT(holds_.size() == 1 ? held_ == hold.amount : held_.covers(hold.amount),
            "the holds here do not add up to what this node counts as held");
  held_ = held_ - hold.amount;
  for (const Incarnation peer : hold.peers()) post_.send(peer, NoneLeft{id});
  holds_.erase(id);
  liaison_.tell(Released{id});
  on_released(id);
}

}  // namespace vproc::room
