#include "vproc/moves/newborns.h"

#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {

Newborns::Newborns(Core& core)
    : core_(core),
      retry_(core.timers, [this] { has_news_ = true; }),
      watch_(core.timers, [this] { give_up_on_silent_nodes(); }) {}

void Newborns::add(Resident& child, const Resident& parent, const ForkOptions& options) {
  const bool may_choose = core_.hooks.place && parent.job().place != PlacePolicy::here;
  if (options.node == no_node && !may_choose) return;
  child.residency = Residency::newborn;
  core_.scheduler.forget(child);
  const Birth birth{parent.pv.pid, options.group == ForkOptions::Group::lead,
                    static_cast<std::uint32_t>(parent.children->entries().size()), parent.pv.share};
  waiting_.push_back({child.pv.pid, birth, options.node});
  has_news_ = true;
  ++added_;
}

void Newborns::send() {
  if (std::exchange(added_, 0) >= burst && waiting_.size() < most_held) return;
  if (!std::exchange(has_news_, false)) return;
  absl::btree_map<NodeId, Batch> batches;
  NodeSet awaited;
  // A turn must stay short, or on a starved machine our heartbeats would wait for it.
  std::vector<Newborn> unsent;
  auto next = waiting_.begin();
  for (std::size_t placed = 0; next != waiting_.end() && placed < most_placed; ++next) {
    Newborn& newborn = *next;
    Resident* child = find_newborn(newborn.pid);
    if (child == nullptr) continue;
    // Waves must find this node before it sends members on, or they could outrun one hop after another.
    const NodeSet unconfirmed = core_.presences.unconfirmed_origins(child->presence);
    if (unconfirmed.any() && !is_hopeless(unconfirmed)) {
      awaited |= unconfirmed;
      unsent.push_back(newborn);
    } else if (child->must_wait_to_be_saved()) {
      retry_.set_within(landing_poll);
      unsent.push_back(newborn);
    } else if (awaits_debt(*child) || (child->has_ties() && awaits_release(*child, newborn))) {
      unsent.push_back(newborn);
    } else if (const NodeId to = choose_node(*child, newborn); unconfirmed.none() && can_leave(*child, to)) {
      batches[to].emplace_back(child, newborn.birth);
      ++placed;
    } else {
      if (to != core_.roster.here()) RARE("child starts beside its parent after all");
      child->residency = Residency::settled;
      child->wake();
    }
  }
  has_news_ |= next != waiting_.end();
  unsent.insert(unsent.end(), next, waiting_.end());
  waiting_ = std::move(unsent);
  for (const auto& [to, batch] : batches) send(to, batch);
  if (awaited.any()) await_confirmation(awaited);
}

bool Newborns::awaits_release(Resident& child, Newborn& newborn) {
  if (core_.hooks.ties == nullptr) return false;
  if (newborn.is_tied == nullptr) {
    newborn.is_tied = std::make_shared<std::optional<bool>>();
    core_.hooks.ties->release(child, [this, is_tied = newborn.is_tied](const std::string& reason) {
      *is_tied = !reason.empty();
      has_news_ = true;
    });
  }
  return !newborn.is_tied->has_value();
}

// Siblings mostly have one debt between them.
bool Newborns::awaits_debt(Resident& child) {
  if (core_.debts.is_safe(child)) return false;
  const Debt debt = child.debt;
  if (core_.debts.backlogs().standing(child.pv.job, debt) == Backlogs::Standing::stalled) {
    retry_.set_within(100ms);
    return core_.debts.forbids_move(child, core_.roster.is_draining(core_.roster.here()));
  }
  if (awaited_debts_.contains(debt)) return true;
  awaited_debts_.insert(debt);
  core_.debts.after(child.pv.job, debt, Debts::IfStalled::pass, [this, debt] {
    awaited_debts_.erase(debt);
    has_news_ = true;
  });
  return true;
}

NodeId Newborns::choose_node(Resident& child, Newborn& newborn) {
  Birth& birth = newborn.birth;
  if (const Resident* parent = core_.residents.find(birth.parent); parent != nullptr && parent->children) {
    birth.family = std::max(birth.family, static_cast<std::uint32_t>(parent->children->entries().size()));
  }
  child.pv.share = static_cast<std::uint16_t>(birth.parent_share / birth.family);
  const NodeId wanted = newborn.to != no_node ? newborn.to : core_.hooks.place(child, birth);
  const Roster& roster = core_.roster;
  const bool is_tied = newborn.is_tied != nullptr && newborn.is_tied->value_or(true);
  if (!is_tied || roster.is_on_this_machine(wanted)) return wanted;
  RARE("tied child stays on its machine");
  const NodeId peer = roster.peer_on(roster.machine(), number_of(wanted));
  return peer != no_node ? peer : roster.here();
}

// Its parent's table must record both ends, and can do so without a message only while it is here.
bool Newborns::can_leave(const Resident& child, NodeId to) const {
  const Member* member = core_.roster.find(to);
  if (to == core_.roster.here() || member == nullptr || !member->is_open() || child.is_pinned()) return false;
  if (core_.full_nodes.is_full(to, child.job().uid)) return false;
  return child.pv.parent.pid == init_pid || core_.children.find(child.pv.pid) != nullptr;
}

bool Newborns::is_hopeless(const NodeSet& origins) const {
  return std::ranges::any_of(nodes_in(origins), [&](NodeId origin) {
    return core_.roster.is_suspect(core_.tracker.tracker_of(origin));
  });
}

void Newborns::send(NodeId to, const Batch& batch) {
  const Incarnation destination = core_.roster.incarnation_of(to);
  std::string images;
  Writer out(images);
  std::vector<Resident*> saved;
  saved.reserve(batch.size());
  std::vector<Charge> charges;
  for (const auto& [child, birth] : batch) {
    if (child->must_wait_to_be_saved()) {
      retry_.set_within(landing_poll);
      waiting_.push_back({child->pv.pid, birth, to});
      continue;
    }
    const std::size_t before = images.size();
    child->pproc->save(out, to);
    saved.push_back(child);
    Charge charge = child->charge_for_image(images.size() - before);
    if (charge.has_account()) charges.push_back(std::move(charge));
  }
  if (saved.empty()) return;
  if (!core_.large_images.is_large(images))
    return depart(destination, {.images = images}, saved, std::move(charges));

  Shipment shipment{destination, {}, std::move(charges)};
  for (const auto& [child, birth] : batch) {
    const std::size_t next = shipment.children.size();
    if (next < saved.size() && saved[next] == child) shipment.children.push_back({child->pv.pid, birth, to});
  }
  const auto number =
      core_.large_images.send(destination, std::move(images), std::bind_front(&Newborns::conclude, this));
  shipments_.emplace(number, std::move(shipment));
  watch_.set_within(watch_interval);
}

void Newborns::depart(Incarnation to, move::Commit commit, const std::vector<Resident*>& children,
                      std::vector<Charge> charges) {
  for (Resident* child : children) {
    if (auto* entry = core_.children.find(child->pv.pid)) {
      entry->child.where.moving_to = to;
      entry->child.version = ++child->pv.report_version;  // Outdates any report made before it first ran.
    }
  }
  std::function<void()> landed;
  if (!charges.empty()) {
    landed = [this, held = std::make_shared<std::vector<Charge>>(std::move(charges))] { has_news_ = true; };
  }
  core_.departures.send(to, std::move(commit), children, std::move(landed));
}

// The images of a batch can only be read together, so either all of its children leave, or none.
void Newborns::conclude(LargeImages::Number number) {
  Shipment& shipment = shipments_.at(number);
  std::vector<Resident*> children;
  for (const Newborn& newborn : shipment.children) {
    Resident* child = find_newborn(newborn.pid);
    INVARIANT(child != nullptr, "a child has gone while its image was being sent ahead");
    if (!can_leave(*child, shipment.to.node) || core_.presences.unconfirmed_origins(child->presence).any()) {
      return recall(number, shipment.to.node);
    }
    children.push_back(child);
  }
  depart(shipment.to, {.sent_ahead = number}, children, std::move(shipment.charges));
  shipments_.erase(number);
}

void Newborns::recall(LargeImages::Number number, NodeId next_choice) {
  RARE("children are recalled while their images are sent ahead");
  const Shipment shipment = std::move(shipments_.extract(number).mapped());
  core_.large_images.cancel(shipment.to, number);
  for (const Newborn& newborn : shipment.children) {
    find_newborn(newborn.pid)->pproc->thaw();
    waiting_.push_back({newborn.pid, newborn.birth, next_choice});
  }
  has_news_ = true;
}

void Newborns::keep(const Resident& child) {
  for (const auto& [number, shipment] : shipments_) {
    if (std::ranges::count(shipment.children, child.pv.pid, &Newborn::pid) != 0)
      return recall(number, shipment.to.node);
  }
}

// Their children start here instead.
void Newborns::give_up_on_silent_nodes() {
  std::vector<LargeImages::Number> stuck;
  for (const auto& [number, shipment] : shipments_) {
    if (!core_.roster.is_alive(shipment.to) || core_.roster.is_suspect(shipment.to.node))
      stuck.push_back(number);
  }
  for (const LargeImages::Number number : stuck) recall(number, core_.roster.here());
  if (!shipments_.empty()) watch_.set(watch_interval);
}

Resident* Newborns::find_newborn(Pid pid) const {
  Resident* child = core_.residents.find(pid);
  return child != nullptr && child->residency == Residency::newborn ? child : nullptr;
}

void Newborns::await_confirmation(const NodeSet& origins) {
  retry_.set_within(100ms);  // By when a silent tracker may have become a suspect.
  const NodeSet fresh = origins & ~confirming_;
  if (fresh.none()) return;
  confirming_ |= fresh;
  core_.claims.confirm(fresh, [this, fresh] {
    confirming_ &= ~fresh;
    has_news_ = true;
  });
}

}  // namespace vproc
