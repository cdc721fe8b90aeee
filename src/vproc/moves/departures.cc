#include "vproc/moves/departures.h"

#include "base/invariant.h"
#include "vproc/core.h"
#include "vproc/routing/relays.h"

namespace vproc {

namespace {

// A parent can fork into the group of any of its children.
bool is_or_may_fork_in(const Resident& process, Scope scope) {
  if (process.is_in(scope)) return true;
  return scope.kind == Scope::Kind::group && process.children &&
         std::ranges::any_of(process.children->entries(),
                             [&](const auto& entry) { return entry.second.group->scope == scope; });
}

}  // namespace

Departures::Departures(Core& core) : core_(core), retry_(core.timers, [this] { send_newborns(); }) {
  core.post.on<move::Landed>([this](Incarnation from, const move::Landed& news) {
    const auto found = departures_.find(news.ticket);
    if (found != departures_.end() && found->second.to == from) end(news.ticket);
  });
  // Not at the verdict: the dead node may have passed a process on, to one whose claims are still in flight.
  core.barrier.on_settled([this] {
    std::vector<std::uint64_t> lost;
    for (const auto& [ticket, departure] : departures_) {
      if (!core_.roster.is_alive(departure.to)) lost.push_back(ticket);
    }
    for (const std::uint64_t ticket : lost) {
      RARE("destination dies before the landing");
      end(ticket);
    }
  });
}

void Departures::commit(Resident& process, Incarnation to, move::Attempt attempt,
                        std::function<void()> landed) {
  core_.courier.remember(process.pv.pid, to.node);
  send(to, {.attempt = attempt}, {&process}, std::move(landed));
}

void Departures::place(Resident& child, NodeId to) {
  if (to == core_.roster.here() || !core_.roster.is_up(to)) return;
  child.residency = Residency::newborn;
  core_.scheduler.forget(child);
  newborns_.push_back({child.pv.pid, to});
}

// Its parent's table must record both ends, and can do so without a message only while it is here.
bool Departures::can_leave(const Resident& newborn, NodeId to) const {
  const Member* member = core_.roster.find(to);
  if (member == nullptr || member->draining || newborn.changing_group || newborn.asking_to_stop) return false;
  return !newborn.next_pproc && (newborn.pv.parent.pid == init_pid || core_.children.find(newborn.pv.pid));
}

void Departures::send_newborns() {
  if (newborns_.empty()) return;
  absl::btree_map<NodeId, std::vector<Resident*>> batches;
  NodeSet awaited;
  for (const Newborn& newborn : std::exchange(newborns_, {})) {
    Resident* child = core_.residents.find(newborn.pid);
    if (child == nullptr || child->residency != Residency::newborn) continue;
    // Waves must find this node before it sends members on, or they could outrun one hop after another.
    const NodeSet unconfirmed = core_.presences.unconfirmed_origins(child->presence);
    const bool hopeless = unconfirmed.any() && std::ranges::any_of(nodes_in(unconfirmed), [&](NodeId origin) {
                            return core_.roster.is_suspect(core_.tracker.tracker_of(origin));
                          });
    if (hopeless || !can_leave(*child, newborn.to)) {
      RARE("child starts beside its parent after all");
      child->residency = Residency::settled;
      child->wake();
    } else if (unconfirmed.any()) {
      awaited |= unconfirmed;
      newborns_.push_back(newborn);
    } else {
      batches[newborn.to].push_back(child);
    }
  }
  for (const auto& [to, batch] : batches) send_newborns(to, batch);
  if (awaited.none()) return;
  retry_.set_within(100ms);
  if (const NodeSet fresh = awaited & ~confirming_; fresh.any()) {
    confirming_ |= fresh;
    core_.claims.confirm(fresh, [this, fresh] {
      confirming_ &= ~fresh;
      retry_.set(0ms);
    });
  }
}

void Departures::send_newborns(NodeId to, const std::vector<Resident*>& batch) {
  const Incarnation destination{to, core_.roster.find(to)->since};
  std::string images;
  Writer out(images);
  for (Resident* child : batch) {
    child->pproc->save(out, to);
    if (const auto entry = core_.children.find(child->pv.pid)) {
      entry->child->where.moving_to = destination;
      entry->child->version = ++child->pv.report_version;  // Outdates any report made before it first ran.
    }
  }
  send(destination, {.images = images}, batch, nullptr);
}

void Departures::send(Incarnation to, move::Commit commit, const std::vector<Resident*>& processes,
                      std::function<void()> landed) {
  commit.ticket = ++last_ticket_;
  commit.view = core_.roster.view().number;
  commit.parcels.reserve(processes.size());
  Departure& departure = departures_[commit.ticket] = {to, {}, std::move(landed)};
  for (Resident* process : processes) {
    commit.parcels.push_back(pack(*process, commit));
    core_.children.withdraw(*process);
    departure.copies.push_back(core_.residents.withdraw(*process));
  }
  core_.post.send(to, commit);
}

move::Parcel Departures::pack(const Resident& process, move::Commit& commit) const {
  const Pvproc& pv = process.pv;
  const bool parent_is_here = core_.residents.find(pv.parent.pid) != nullptr;
  move::Parcel parcel{pv, parent_is_here ? core_.roster.here() : core_.parents.node_of(pv.parent.pid),
                      process.pproc->kind()};
  const auto carry_marks = [&](const Presence* presence) {
    if (presence->marks.size() != 0) commit.marks.try_emplace(presence->scope, presence->marks);
  };
  commit.jobs.try_emplace(pv.job, process.job());
  std::ranges::for_each(process.presence, carry_marks);
  if (process.more) parcel.more = *process.more;
  if (process.signals) parcel.signals.assign(process.signals->all().begin(), process.signals->all().end());
  if (process.children) {
    parcel.children_usage = process.children->usage;
    for (const auto& [number, entry] : process.children->entries()) {
      parcel.children.push_back(entry.child);
      carry_marks(entry.group);
    }
  }
  return parcel;
}

void Departures::end(std::uint64_t ticket) {
  const Departure departure = std::move(departures_.extract(ticket).mapped());
  for (const auto& copy : departure.copies) {
    const auto entry = core_.children.find(copy->pv.pid);
    const bool unreported = entry && entry->child->version == copy->pv.report_version;
    if (unreported && core_.roster.is_alive(departure.to) && entry->child->where.moving_to == departure.to) {
      entry->child->where = {departure.to};
    }
    core_.children.let_go(*copy);
    core_.residents.let_go(*copy);
  }
  core_.echoes.on_landing();
  if (departure.landed) departure.landed();
}

bool Departures::in_flight(Scope scope, bool with_zombies, std::uint64_t up_to_ticket) const {
  const Presence* presence = with_zombies ? core_.presences.find(scope) : nullptr;
  if (presence != nullptr) scope = Scope::of(presence->job->id);  // Any process of the job may carry one.
  return std::any_of(departures_.begin(), departures_.upper_bound(up_to_ticket), [&](const auto& entry) {
    return std::ranges::any_of(entry.second.copies,
                               [&](const auto& copy) { return is_or_may_fork_in(*copy, scope); });
  });
}

}  // namespace vproc
