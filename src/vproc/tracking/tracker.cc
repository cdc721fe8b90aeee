#include "vproc/tracking/tracker.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr std::uint32_t laps = 1U << 12;         // Of an origin's serials, that births tell apart.
constexpr std::uint32_t serials_per_ghost = 16;  // More ghosts than that would keep too many PIDs from use.

// A birth recurs after half a million views. A number is never given out while it is in use, so the two could
// be confused only by a message or a user's request that had waited for so long.
std::uint32_t birth_of(ViewNumber admitted, std::uint32_t lap) {
  return admitted % (never_born / laps) * laps + lap + 1;
}

std::uint64_t mix(std::uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15U;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9U;
  return x ^ x >> 32;
}

std::uint64_t rank_as_surrogate(NodeId origin, NodeId node) {
  return mix(std::uint64_t{number_of(origin)} << 16 | number_of(node));
}

}  // namespace

Tracker::Tracker(const Roster& roster, Timers& timers, Post& post, Barrier& barrier, std::uint32_t serials,
                 std::uint64_t serial_offset)
    : roster_(roster),
      barrier_(barrier),
      named_nodes_(barrier.musters(), [this] { reconsider_timer_.set_within(0ms); }),
      reconsider_timer_(timers, [this] { reconsider(); }),
      serials_(serials),
      // Each incarnation starts elsewhere, so that a PID that a user remembers is not soon someone else's.
      // Views are numbered alike in every cluster, so the offset must do that for a cluster's successor.
      next_serial_(static_cast<std::uint32_t>((mix(roster.self().since) + serial_offset) % serials)) {
  post.on<ClaimChange>([this](Incarnation from, const ClaimChange& change) {
    if (is_for_our_term(change.claim.id.origin(), change.view)) apply(from.node, change);
  });
  post.on<HandOff>([this](Incarnation from, const HandOff& hand_off) { apply(from.node, hand_off); });
}

bool Tracker::is_for_our_term(NodeId origin, ViewNumber sent_in) {
  if (tracker_of(origin) == roster_.here() && sent_in >= tenure_of(origin).since) return true;
  RARE("claim for an earlier tracker");
  return false;
}

void Tracker::apply(NodeId holder, const HandOff& hand_off) {
  if (is_for_our_term(hand_off.origin, hand_off.view)) named_nodes_.apply(holder, hand_off);
}

NodeId Tracker::tracker_of(NodeId origin) const {
  return roster_.is_up(origin) ? origin : surrogate_of(origin).node;
}

// Nodes may skip views, so a term has to follow from one view alone. The choice can have been another only
// while the origin, the surrogate or a node that outranks it was not as it is now.
const Tracker::Surrogate& Tracker::surrogate_of(NodeId origin) const {
  const auto [known, is_new] = surrogates_.try_emplace(origin);
  Surrogate& surrogate = known->second;
  if (!is_new) return surrogate;
  const std::vector<ViewNumber>& changed_in = roster_.changed_in();
  const auto note_change = [&](NodeId node) {
    if (number_of(node) < changed_in.size())
      surrogate.term = std::max(surrogate.term, changed_in[number_of(node)]);
  };
  // One pass over numbers, since every node does this for each origin of a lost rack.
  std::uint64_t best = 0;
  absl::InlinedVector<NodeId, 32> contenders;
  for (std::size_t number = 1; number < changed_in.size(); ++number) {
    const auto node = static_cast<NodeId>(number);
    const std::uint64_t rank = rank_as_surrogate(origin, node);
    if (rank < best) continue;
    contenders.push_back(node);
    if (!roster_.is_open(node)) continue;
    surrogate.node = node;
    best = rank;
  }
  if (surrogate.node == no_node)
    return surrogate = {choose_surrogate(roster_.view(), origin), roster_.view().number};
  note_change(origin);
  for (const NodeId node : contenders) {
    if (rank_as_surrogate(origin, node) >= best) note_change(node);
  }
  return surrogate;
}

void Tracker::forget_surrogates(const NodeSet& amended) {
  const std::vector<NodeId> nodes = nodes_in(amended);
  absl::erase_if(surrogates_, [&](const auto& entry) {
    const NodeId origin = entry.first;
    const std::uint64_t rank = rank_as_surrogate(origin, entry.second.node);
    return !roster_.is_open(entry.second.node) || std::ranges::any_of(nodes, [&](NodeId node) {
      return node == origin || rank_as_surrogate(origin, node) >= rank;
    });
  });
}

// Rendezvous hashing, so that the origins of a lost machine spread over the survivors.
NodeId Tracker::choose_surrogate(const View& view, NodeId origin) {
  const auto score = [&](const Member& member) {
    return std::pair(member.is_open(), rank_as_surrogate(origin, member.node));
  };
  const auto& members = view.members;
  return members.empty() ? no_node : std::ranges::max_element(members, {}, score)->node;
}

ViewNumber Tracker::term_of(NodeId origin) const {
  const Member* member = roster_.find(origin);
  return member != nullptr ? member->since : surrogate_of(origin).term;
}

// While half are free, anybody may have one. After that a user has less than nine times as many as are free.
std::uint32_t Tracker::pids_left_for(Uid user) const {
  constexpr std::uint32_t anybody_may_have = 64;
  const auto beyond = [](std::uint32_t more, std::uint32_t less) { return more - std::min(more, less); };
  const std::uint32_t free = beyond(serials_, given_);
  const auto own = given_to_.find(user);
  const std::uint32_t given = own != given_to_.end() ? own->second : 0;
  return std::max(
      {beyond(free + 1, serials_ / 2), (beyond(9 * free, given) + 9) / 10, beyond(anybody_may_have, given)});
}

Result<Pid> Tracker::allocate(Uid user, const std::function<bool(std::uint32_t)>& avoids) {
  if (!recovered_) return fail(Error::unavailable);
  if (pids_left_for(user) == 0) return fail(Error::limit_reached);
  for (std::uint32_t tried = 0; tried < serials_; ++tried) {
    if (++next_serial_ >= serials_) {
      RARE("PIDs wrap around");
      next_serial_ = 0;
      lap_ = (lap_ + 1) % (laps - 1);
    }
    const std::uint32_t number = first_pid_of(roster_.here()) + next_serial_;
    if (avoids && avoids(number)) continue;
    const auto next = records_.lower_bound(Pid{number, 0});
    if (next == records_.end() || next->first.number != number) {
      unclaimed_ = {Pid{number, birth_of(roster_.self().since, lap_)}, user};
      return unclaimed_.first;
    }
  }
  RARE("PIDs exhausted");
  return fail(Error::limit_reached);
}

bool Tracker::Record::has(Role role) const {
  const auto* first = std::lower_bound(holders.begin(), holders.end(), Holder{role, no_node});
  return first != holders.end() && first->role == role;
}

void Tracker::Record::insert(Holder holder) {
  auto* const place = std::lower_bound(holders.begin(), holders.end(), holder);
  if (place == holders.end() || *place != holder) holders.insert(place, holder);
}

void Tracker::apply(NodeId from, const ClaimChange& change) {
  switch (change.op) {
    case ClaimChange::Op::add: return add(from, change.claim);
    case ClaimChange::Op::drop: return drop(from, change.claim);
    case ClaimChange::Op::reap: return drop(from, change.claim, true);
    case ClaimChange::Op::haunt: return haunt(change.claim, std::min(change.view, roster_.view().number));
  }
}

void Tracker::add(NodeId from, const Claim& claim) {
  Record& record = records_[claim.id];
  if (claim.id == unclaimed_.first && !record.is_counted) {
    record.is_counted = true;
    record.user = unclaimed_.second;
    ++given_to_[record.user];
    ++given_;
  }
  record.insert({claim.role, from});
  if (claim.role > Role::parent) claimed(claim, from);
}

void Tracker::drop(NodeId from, const Claim& claim, bool reaped) {
  const auto [id, role] = claim;
  const Holder holder{role, from};
  const auto found = records_.find(id);
  if (found == records_.end()) return;
  Record& record = found->second;
  record.reaped |= reaped;
  auto* const place = std::lower_bound(record.holders.begin(), record.holders.end(), holder);
  if (place == record.holders.end() || *place != holder) return;
  record.holders.erase(place);
  const bool was_last = !record.has(role);
  if (record.holders.empty() && record.is_counted) {
    --given_to_[record.user];
    --given_;
  }
  if (record.holders.empty()) records_.erase(found);
  if (!was_last) return muster_if_deserted(claim);
  if (role > Role::parent) emptied(claim);
  if (role != Role::deposit) return;
  if (auto waiting = awaiting_adoption_.extract(id)) {
    // Not at once: an answer can start a wave, and a claim can go while another wave is signalling.
    std::ranges::move(waiting.mapped(), std::back_inserter(deferred_));
    reconsider_timer_.set_within(0ms);
  }
}

std::optional<Pid> Tracker::resolve(Pid id, Role role) const {
  for (auto at = records_.lower_bound(id); at != records_.end() && id.matches(at->first); ++at) {
    if (at->second.has(role) && (role > Role::parent || !at->second.reaped)) return at->first;
  }
  return std::nullopt;
}

std::vector<NodeId> Tracker::holders(Pid id, Role role) const {
  std::vector<NodeId> nodes;
  if (const auto found = records_.find(id); found != records_.end()) {
    for (const Holder& holder : found->second.holders) {
      if (holder.role == role && holder.node != no_node) nodes.push_back(holder.node);
    }
  }
  return nodes;
}

std::optional<Tracker::Location> Tracker::find(Scope scope, Asker asker) const {
  if (scope.kind != Scope::Kind::process) {
    const std::optional<Pid> id = resolve(scope.id, role_of(scope.kind));
    return id ? std::optional(Location{*id}) : std::nullopt;
  }
  Location found{scope.id};
  for (const Role role : {Role::host, Role::parent}) {
    const std::optional<Pid> pid = resolve(found.id, role);
    if (!pid) continue;
    found.id = *pid;
    const NodeId left_out = role == Role::parent ? asker.ending_parent : no_node;
    std::ranges::remove_copy(holders(*pid, role), std::back_inserter(found.nodes), left_out);
  }
  return found.nodes.empty() ? std::nullopt : std::optional(std::move(found));
}

void Tracker::locate(Scope scope, ViewNumber view, Asker asker, const std::function<void(Location)>& answer) {
  if (auto found = find(scope, asker)) return answer(std::move(*found));
  if (view < (asker.is_user ? roster_.view().number : term_of(scope.id.origin()))) return;
  const auto ask_again = [=, this] { locate(scope, view, asker, answer); };
  ViewNumber verdict = 0;
  for (const Role role : {Role::host, Role::deposit, Role::parent})
    verdict = std::max(verdict, haunted_in({scope.id, role}));
  if (!is_sure(scope.id.origin(), asker.is_child ? Witnesses::the_named : Witnesses::everybody, verdict))
    return defer(asker.is_user ? deferred_ : deferred_for_term_, ask_again);
  if (asker.is_user && find_deposit(scope.id)) return when_adopted(view, scope.id, ask_again);
  answer(Location{{scope.id.number, never_born}});
}

void Tracker::when_mustered(ViewNumber view, Claim claim, ViewNumber up_to, std::function<void()> answer) {
  if (view != roster_.view().number) return;
  if (is_sure(claim.id.origin(), witnesses_of(claim.role), std::min(up_to, haunted_in(claim))))
    return answer();
  defer(deferred_, [=, this, answer = std::move(answer)] { when_mustered(view, claim, up_to, answer); });
}

void Tracker::when_adopted(ViewNumber view, Pid id, std::function<void()> answer) {
  when_mustered(view, {id, Role::deposit}, view, [this, id, answer = std::move(answer)] {
    if (const auto deposit = find_deposit(id)) return awaiting_adoption_[*deposit].push_back(answer);
    answer();
  });
}

std::optional<Pid> Tracker::find_deposit(Pid id) const {
  for (auto at = records_.lower_bound(id); at != records_.end() && id.matches(at->first); ++at) {
    if (at->second.has(Role::deposit)) return at->first;
  }
  return std::nullopt;
}

bool Tracker::have_answered(Witnesses witnesses, ViewNumber verdict) const {
  return witnesses == Witnesses::the_named ? named_nodes_.have_answered(verdict)
                                           : barrier_.musters().is_over(verdict);
}

// Whether the origin's table is built and those have answered. If not, this sees to it.
bool Tracker::is_sure(NodeId origin, Witnesses witnesses, ViewNumber verdict) {
  rebuild(origin);
  lay_ghosts();
  if (have_answered(witnesses, verdict)) return tenure_of(origin).table == Tenure::Table::built;
  if (witnesses == Witnesses::the_named) {
    named_nodes_.call(verdict);
  } else {
    await_muster(verdict);
  }
  return false;
}

void Tracker::defer(Questions& questions, std::function<void()> question) {
  RARE("tracker waits for a muster");
  questions.push_back(std::move(question));
}

void Tracker::await_muster(ViewNumber view) {
  if (!awaited_musters_.insert(view).second) return;
  barrier_.musters().await(view, [this, view] {
    awaited_musters_.erase(view);
    reconsider_timer_.set_within(0ms);
  });
}

void Tracker::reconsider() {
  reconsider_timer_.cancel();
  lay_ghosts();
  if (!recovered_ && tenure_of(roster_.here()).table == Tenure::Table::built) {
    recovered_ = true;
    recovered();
  }
  for (const auto& ask_again : std::exchange(deferred_, {})) ask_again();
  for (const auto& ask_again : std::exchange(deferred_for_term_, {})) ask_again();
}

Tracker::Tenure& Tracker::tenure_of(NodeId origin) {
  return tenures_.try_emplace(origin, Tenure{term_of(origin)}).first->second;
}

void Tracker::rebuild(NodeId origin) {
  Tenure& tenure = tenure_of(origin);
  if (tenure.table != Tenure::Table::partial) return;
  tenure.table = Tenure::Table::rebuilding;
  barrier_.musters().rebuild(tenure.since, [this, origin, since = tenure.since] {
    const auto same = tenures_.find(origin);
    if (same == tenures_.end() || same->second.since != since) return;
    same->second.table = Tenure::Table::built;
    reconsider_timer_.set_within(0ms);
  });
}

ViewNumber Tracker::haunted_in(Claim claim) const {
  ViewNumber verdict = 0;
  for (auto at = ghosts_.lower_bound({claim.id}); at != ghosts_.end() && claim.id.matches(at->first.id);
       ++at) {
    if (at->first.role == claim.role) verdict = std::max(verdict, at->second);
  }
  return verdict;
}

void Tracker::haunt(const Claim& claim, ViewNumber verdict) {
  if (barrier_.musters().is_over(verdict)) return;
  records_[claim.id].insert({claim.role, no_node});
  ViewNumber& latest = ghosts_[claim];
  auto& by_verdict = ghosts_by_verdict_.at(static_cast<std::size_t>(witnesses_of(claim.role)));
  by_verdict.erase({latest, claim});
  latest = std::max(latest, verdict);
  by_verdict.insert({latest, claim});
}

// Somebody is always waiting for a job to end.
void Tracker::muster_if_deserted(const Claim& claim) {
  if (claim.role != Role::job || !ghosts_.contains(claim)) return;
  const auto& all = records_.at(claim.id).holders;
  const auto* const next = std::upper_bound(all.begin(), all.end(), Holder{claim.role, no_node});
  if (next == all.end() || next->role != claim.role) named_nodes_.call(ghosts_.at(claim));
}

void Tracker::lay_ghosts() {
  for (const Witnesses witnesses : {Witnesses::everybody, Witnesses::the_named}) {
    auto& by_verdict = ghosts_by_verdict_.at(static_cast<std::size_t>(witnesses));
    while (!by_verdict.empty() && have_answered(witnesses, by_verdict.begin()->first)) {
      const Claim claim = by_verdict.extract(by_verdict.begin()).value().second;
      ghosts_.erase(claim);
      drop(no_node, claim);
    }
  }
}

void Tracker::on_view(const ViewChange& change) {
  forget_surrogates(change.amended);
  deferred_.clear();
  if (!deferred_for_term_.empty()) reconsider_timer_.set_within(0ms);
  awaiting_adoption_.clear();
  const ViewNumber seen = std::exchange(last_view_, roster_.view().number);
  const bool has_skipped = seen + 1 != roster_.view().number;
  absl::erase_if(tenures_, [&](const auto& entry) {
    const NodeId origin = entry.first;
    return origin != roster_.here() &&
           (tracker_of(origin) != roster_.here() || (has_skipped && term_of(origin) > seen));
  });
  const auto is_tracked = [this](NodeId origin) {
    return origin == roster_.here() || tenures_.contains(origin);
  };
  absl::erase_if(records_, [&](const auto& record) { return !is_tracked(record.first.origin()); });
  named_nodes_.on_view(roster_.view().number, change.died, is_tracked);
  if (change.died.none()) return;
  std::vector<std::pair<NodeId, Claim>> dead;
  for (const auto& [id, record] : records_) {
    for (const Holder& holder : record.holders) {
      if (change.has_died(holder.node)) dead.emplace_back(holder.node, Claim{id, holder.role});
    }
  }
  for (const auto& [node, claim] : dead) {
    haunt(claim, roster_.view().number);
    drop(node, claim);
  }
  if (ghosts_.size() > serials_ / serials_per_ghost) await_muster(roster_.view().number);
  // Not before the first death, or every node of a cluster that is starting would call every other.
  recover();
}

void Tracker::on_settled() {
  recover();
  reconsider();
}

}  // namespace vproc
