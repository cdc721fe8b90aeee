#include "vproc/moves/newborns.h"

#include "base/invariant.h"
#include "vproc/moves/pins.h"
#include "vproc/routing/relays.h"

namespace vproc {
namespace {

// For one pass over newborns. Only what its job has on this machine can keep a child that has no ties, and
// the keeper makes system calls to learn that. So one "no" serves for all such children of the job.
class TieCheck {
 public:
  explicit TieCheck(const TieKeeper* keeper) : keeper_(keeper) {}

  bool may_keep(const Resident& child) {
    if (keeper_ == nullptr || (child.pv.job == free_job_ && !child.has_ties())) return false;
    if (keeper_->may_keep(child)) return true;
    free_job_ = child.pv.job;
    return false;
  }

 private:
  const TieKeeper* keeper_;
  std::optional<JobId> free_job_;
};

}  // namespace

Newborns::Newborns(const Roster& roster, Timers& timers, const KernelHooks& hooks, const Tracker& tracker,
                   Claims& claims, HandOffs& hand_offs, const Presences& presences, Scheduler& scheduler,
                   const Residents& residents, const ChildTables& child_tables, const InFlight& in_flight,
                   Debts& debts, const ActiveWaves& active_waves, RowGate& row_gate,
                   LargeImages& large_images, const FullNodes& full_nodes, Launches& launches,
                   FamilyLinks& family_links, Departures& departures)
    : roster_(roster),
      timers_(timers),
      hooks_(hooks),
      tracker_(tracker),
      claims_(claims),
      hand_offs_(hand_offs),
      presences_(presences),
      scheduler_(scheduler),
      residents_(residents),
      child_tables_(child_tables),
      in_flight_(in_flight),
      debts_(debts),
      active_waves_(active_waves),
      row_gate_(row_gate),
      large_images_(large_images),
      full_nodes_(full_nodes),
      launches_(launches),
      family_links_(family_links),
      departures_(departures),
      retry_(timers, [this] { has_news_ = true; }),
      watch_(timers, [this] { give_up_on_silent_nodes(); }) {}

void Newborns::add(Resident& child, const Resident& parent, const ForkOptions& options) {
  const bool may_choose = hooks_.place && parent.job().place != PlacePolicy::here;
  if ((options.node == no_node && !may_choose) || child.state.has_died()) return;
  child.state.become(Stage::newborn, child.pv.pid);
  scheduler_.forget(child);
  Birth birth{parent.pv.pid, options.group == ForkOptions::Group::lead,
              static_cast<std::uint32_t>(parent.children->entries().size()), parent.pv.share};
  birth.is_workers_child = leader_of(parent.pv.pgid) != parent.pv.pid;
  waiting_.push_back({child.pv.pid, birth, options.node, nullptr, options.follows_sibling});
  has_news_ = true;
  ++added_;
  if (options.node == no_node && parent.job().place == PlacePolicy::automatic)
    launches_.count_child_of(parent);
  if (const auto holdings = hooks_.unconfirmed_holdings(child.pv.job)) holdings(close_gate(waiting_.back()));
}

// The result opens it.
std::function<void()> Newborns::close_gate(Newborn& newborn) {
  newborn.gated_since = std::make_shared<std::optional<Instant>>(timers_.now());
  return [this, since = newborn.gated_since] {
    since->reset();
    has_news_ = true;
  };
}

void Newborns::send() {
  const bool awaits_rest_of_burst = is_bursting() && waiting_.size() < most_held;
  if (std::exchange(added_, 0) != 0) launches_.send_counts();
  if (awaits_rest_of_burst || !has_news_) return;
  has_news_ = false;
  absl::btree_map<NodeId, Batch> batches;
  std::vector<HandOffs::Names> names;  // Until the batches have left.
  NodeSet awaited;
  TieCheck ties(hooks_.ties);
  // A turn must stay short, or on a starved machine our heartbeats would wait for it.
  std::vector<Newborn> unsent;
  decltype(Resident::presence) siblings{};  // The next two hold for all that have these.
  bool are_confirmed = false, await_trackers = false;
  auto next = waiting_.begin();
  const std::size_t batch_limit = waiting_.size() < most_held ? most_batches : most_placed;
  for (std::size_t placed = 0; next != waiting_.end() && placed < most_placed && batches.size() < batch_limit;
       ++next) {
    Newborn& newborn = *next;
    Resident* child = find_newborn(newborn.pid);
    if (child == nullptr) continue;
    // Waves must find this node before it sends members on, or they could outrun one hop after another.
    if (std::exchange(siblings, child->presence) != child->presence) {
      const NodeSet unconfirmed = presences_.unconfirmed_origins(siblings);
      are_confirmed = unconfirmed.none();
      await_trackers = !are_confirmed && !is_hopeless(unconfirmed);
      if (await_trackers) awaited |= unconfirmed;
    }
    if (await_trackers) {
      if (roster_.is_up(newborn.to) && newborn.to != roster_.here()) name(*child, newborn, newborn.to);
      unsent.push_back(newborn);
    } else if (child->must_wait_to_be_saved()) {
      retry_.set_within(landing_poll);
      unsent.push_back(newborn);
    } else if (launches_.is_awaited_by(newborn.birth.parent) || waits_at_gate(*child, newborn) ||
               awaits_debt(*child) || (ties.may_keep(*child) && awaits_release(*child, newborn))) {
      unsent.push_back(newborn);
    } else if (const NodeId to = choose_node(*child, newborn);
               are_confirmed && !newborn.is_gated() && can_leave(*child, to)) {
      if (name(*child, newborn, to)) {
        batches[to].emplace_back(child, newborn.birth);
        names.push_back(newborn.names);
        ++placed;
      } else if (const NodeSet unnamed = hand_offs_.unconfirmed_origins(newborn.names);
                 is_hopeless(unnamed)) {
        start_here(*child, to);
      } else {
        awaited |= unnamed;
        unsent.push_back(newborn);
      }
    } else {
      start_here(*child, to);
    }
  }
  has_news_ |= next != waiting_.end();
  waiting_.erase(waiting_.begin(), next);
  waiting_.insert(waiting_.begin(), unsent.begin(), unsent.end());
  for (const auto& [to, batch] : batches) send(to, batch);
  if (awaited.any()) await_confirmation(awaited);
  if (waiting_.empty()) launches_.forget_counts();
}

void Newborns::start_here(Resident& child, NodeId instead_of) {
  if (instead_of != roster_.here()) RARE("child starts beside its parent after all");
  child.state.become(Stage::settled, child.pv.pid);
  scheduler_.wake(child);
}

// Gives whether the trackers have confirmed it.
bool Newborns::name(const Resident& child, Newborn& newborn, NodeId to) {
  newborn.to = to;
  newborn.names = hand_offs_.name(child.pv.pid, child.pv.job, to);
  return hand_offs_.are_confirmed(newborn.names);
}

// Rather than wait long for a node that may be silent, it starts beside its parent.
bool Newborns::waits_at_gate(const Resident& child, Newborn& newborn) {
  if (!newborn.is_gated() && !std::exchange(newborn.has_been_shown, true) && child.unlisted_up_to != 0 &&
      active_waves_.active() != 0)
    row_gate_.show(child, close_gate(newborn));
  if (!newborn.is_gated()) return false;
  retry_.set_within(watch_interval);
  return roster_.suspects().none() || timers_.now() < **newborn.gated_since + gate_patience;
}

bool Newborns::awaits_release(Resident& child, Newborn& newborn) {
  if (newborn.is_tied == nullptr) {
    newborn.is_tied = std::make_shared<std::optional<bool>>();
    hooks_.ties->release(child, [this, is_tied = newborn.is_tied](const std::string& reason) {
      *is_tied = !reason.empty();
      has_news_ = true;
    });
  }
  return !newborn.is_tied->has_value();
}

// Siblings mostly have one debt between them.
bool Newborns::awaits_debt(Resident& child) {
  debts_.add_debt_of_act(child);
  if (debts_.is_safe(child)) return false;
  const Debt debt = child.debt;
  if (debts_.backlogs().standing(child.pv.job, debt) == Backlogs::Standing::stalled) {
    retry_.set_within(100ms);
    return debts_.forbids_move(child, roster_.is_draining(roster_.here()));
  }
  if (awaited_debts_.contains(debt)) return true;
  awaited_debts_.insert(debt);
  debts_.after(child.pv.job, debt, Debts::IfStalled::pass, [this, debt] {
    awaited_debts_.erase(debt);
    has_news_ = true;
  });
  return true;
}

NodeId Newborns::choose_node(Resident& child, Newborn& newborn) {
  Birth& birth = newborn.birth;
  if (const Resident* parent = residents_.find(birth.parent); parent != nullptr && parent->children) {
    birth.family = std::max(birth.family, static_cast<std::uint32_t>(parent->children->entries().size()));
  }
  child.pv.share = static_cast<std::uint16_t>(birth.parent_share / birth.family);
  NodeId wanted = newborn.to;
  if (wanted == no_node) birth.plot = launches_.take_plot(birth.parent);
  if (wanted == no_node && newborn.follows_sibling && last_choice_.first == birth.parent)
    wanted = last_choice_.second;
  if (wanted == no_node) wanted = hooks_.place(child, birth);
  last_choice_ = {birth.parent, wanted};
  const Roster& roster = roster_;
  const bool is_tied = newborn.is_tied != nullptr && newborn.is_tied->value_or(true);
  if (!is_tied || roster.is_on_this_machine(wanted)) return wanted;
  RARE("tied child stays on its machine");
  const NodeId peer = roster.peer_on(roster.machine(), number_of(wanted));
  return peer != no_node ? peer : roster.here();
}

// The parent's table must record both ends of the move, which needs no message only if that table is here.
bool Newborns::can_leave(const Resident& child, NodeId to) const {
  const Member* member = roster_.find(to);
  if (to == roster_.here() || member == nullptr || !member->is_open() ||
      is_pinned(child, in_flight_, active_waves_))
    return false;
  if (full_nodes_.is_full(to, child.job().uid)) return false;
  return child.pv.parent.pid == init_pid || child_tables_.find(child.pv.pid) != nullptr;
}

bool Newborns::is_hopeless(const NodeSet& origins) const {
  return std::ranges::any_of(nodes_in(origins),
                             [&](NodeId origin) { return roster_.is_suspect(tracker_.tracker_of(origin)); });
}

void Newborns::send(NodeId to, const Batch& batch) {
  const Incarnation destination = roster_.incarnation_of(to);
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
  if (put_off_for_debt(to, batch, saved)) return;
  if (!large_images_.is_large(images))
    return depart(destination, {.images = images}, saved, std::move(charges));

  Shipment shipment{destination, {}, std::move(charges)};
  for (const auto& [child, birth] : batch) {
    const std::size_t next = shipment.children.size();
    if (next < saved.size() && saved[next] == child)
      name(*child, shipment.children.emplace_back(Newborn{child->pv.pid, birth}), to);
  }
  const auto number =
      large_images_.send(destination, std::move(images), std::bind_front(&Newborns::conclude, this));
  shipments_.emplace(number, std::move(shipment));
  watch_.set_within(watch_interval);
}

// Images share their parts, so either all of the saved children wait, or none.
bool Newborns::put_off_for_debt(NodeId to, const Batch& batch, const std::vector<Resident*>& saved) {
  bool must_wait = false;
  for (Resident* child : saved) must_wait |= debts_.holds_up_image(*child);
  if (!must_wait) return false;
  for (const auto& [child, birth] : batch) {
    if (std::ranges::count(saved, child) == 0) continue;
    child->pproc->thaw();
    waiting_.push_back({child->pv.pid, birth, to});
  }
  has_news_ = true;
  return true;
}

void Newborns::depart(Incarnation to, move::Commit commit, const std::vector<Resident*>& children,
                      std::vector<Charge> charges) {
  for (Resident* child : children) {
    if (auto* entry = child_tables_.find(child->pv.pid)) {
      entry->child.where.moving_to = to;
      family_links_.on_child_placed(child->ppid());
      // The new version outdates any report that the child made before it first ran.
      entry->child.version = ++child->pv.report_version;
    }
  }
  std::function<void()> landed;
  if (!charges.empty()) {
    landed = [this, held = std::make_shared<std::vector<Charge>>(std::move(charges))] { has_news_ = true; };
  }
  departures_.send(to, std::move(commit), children, std::move(landed));
}

// The images of a batch can only be read together, so either all of its children leave, or none.
void Newborns::conclude(LargeImages::Number number) {
  Shipment& shipment = shipments_.at(number);
  std::vector<Resident*> children;
  for (const Newborn& newborn : shipment.children) {
    Resident* child = find_newborn(newborn.pid);
    INVARIANT(child != nullptr, "a child has gone while its image was being sent ahead");
    if (!can_leave(*child, shipment.to.node) || presences_.unconfirmed_origins(child->presence).any()) {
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
  large_images_.cancel(shipment.to, number);
  for (const Newborn& newborn : shipment.children) {
    residents_.find(newborn.pid)->pproc->thaw();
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

// Children that were bound for a silent node start here instead.
void Newborns::give_up_on_silent_nodes() {
  std::vector<LargeImages::Number> stuck;
  for (const auto& [number, shipment] : shipments_) {
    if (!roster_.is_alive(shipment.to) || roster_.is_suspect(shipment.to.node)) stuck.push_back(number);
  }
  for (const LargeImages::Number number : stuck) recall(number, roster_.here());
  if (!shipments_.empty()) watch_.set(watch_interval);
}

Resident* Newborns::find_newborn(Pid pid) const {
  Resident* child = residents_.find(pid);
  return child != nullptr && child->state.is(Stage::newborn) ? child : nullptr;
}

void Newborns::await_confirmation(const NodeSet& origins) {
  // By the time of the retry, a silent tracker may have become a suspect.
  retry_.set_within(100ms);
  claims_.confirm(origins, [this] { has_news_ = true; });
}

}  // namespace vproc
