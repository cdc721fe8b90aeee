#include "vproc/tracking/tracker.h"

#include <algorithm>

#include "base/invariant.h"

namespace vproc {
namespace {

constexpr int lap_bits = 12;  // The rest of a birth is the view that admitted the origin.

std::uint64_t mix(std::uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15U;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9U;
  return x ^ x >> 32;
}

}  // namespace

Tracker::Tracker(const Roster& roster, Timers& timers, Post& post, Barrier& barrier, std::uint32_t serials,
                 std::uint64_t serial_offset)
    : roster_(roster),
      barrier_(barrier),
      muster_timer_(timers, [this] { muster(); }),
      serials_(serials),
      // Each incarnation starts elsewhere, so that a PID that a user remembers is not soon someone else's.
      // Views are numbered alike in every cluster, so the offset must do that for a cluster's successor.
      next_serial_(static_cast<std::uint32_t>((mix(roster.self().since) + serial_offset) % serials)) {
  post.on<ClaimChange>([this](Incarnation from, const ClaimChange& change) {
    const NodeId origin = change.claim.id.origin();
    if (tracker_of(origin) != roster_.here() || change.view < tenure_of(origin).since) {
      RARE("claim for an earlier tracker");
      return;
    }
    apply(from.node, change);
  });
}

NodeId Tracker::tracker_of(NodeId origin) const {
  if (roster_.is_up(origin)) return origin;
  const auto [known, fresh] = surrogates_.try_emplace(origin);
  if (fresh) known->second = choose_surrogate(origin);
  return known->second;
}

// Rendezvous hashing, so that the origins of a lost machine spread over the survivors.
NodeId Tracker::choose_surrogate(NodeId origin) const {
  const auto score = [&](const Member& member) {
    return std::pair(member.is_open(), mix(std::uint64_t{number_of(origin)} << 16 | number_of(member.node)));
  };
  const auto& members = roster_.view().members;
  return members.empty() ? no_node : std::ranges::max_element(members, {}, score)->node;
}

// Nodes may skip views, so a term has to follow from one view alone. A surrogate's is therefore the view.
ViewNumber Tracker::term_of(NodeId origin) const {
  const Member* member = roster_.find(origin);
  return member != nullptr ? member->since : roster_.view().number;
}

Result<Pid> Tracker::allocate(Uid user, const std::function<bool(std::uint32_t)>& avoids) {
  if (!recovered_) return fail(Error::unavailable);
  constexpr std::uint32_t anybody_may_have = 64;
  const std::uint32_t free = serials_ - std::min(given_, serials_);
  if (free < serials_ / 2 && given_to_[user] >= std::max(9 * free, anybody_may_have))
    return fail(Error::limit_reached);
  for (std::uint32_t tried = 0; tried < serials_; ++tried) {
    if (++next_serial_ >= serials_) {
      RARE("PIDs wrap around");
      next_serial_ = 0;
      lap_ = (lap_ + 1) % ((1U << lap_bits) - 1);
    }
    const std::uint32_t number = first_pid_of(roster_.here()) + next_serial_;
    if (avoids && avoids(number)) continue;
    const auto next = records_.lower_bound(Pid{number, 0});
    if (next == records_.end() || next->first.number != number) {
      unclaimed_ = {Pid{number, roster_.self().since << lap_bits | (lap_ + 1)}, user};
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

void Tracker::apply(NodeId from, const ClaimChange& change) {
  const auto [id, role] = change.claim;
  const Holder holder{role, from};
  if (change.op == ClaimChange::Op::add) {
    Record& record = records_[id];
    if (id == unclaimed_.first && !record.is_counted) {
      record.is_counted = true;
      record.user = unclaimed_.second;
      ++given_to_[record.user];
      ++given_;
    }
    auto& holders = record.holders;
    auto* const place = std::lower_bound(holders.begin(), holders.end(), holder);
    if (place == holders.end() || *place != holder) holders.insert(place, holder);
    if (role > Role::parent) claimed(change.claim, from);
    return;
  }

  const auto found = records_.find(id);
  if (found == records_.end()) return;
  Record& record = found->second;
  record.reaped |= change.op == ClaimChange::Op::reap;
  auto* const place = std::lower_bound(record.holders.begin(), record.holders.end(), holder);
  if (place == record.holders.end() || *place != holder) return;
  record.holders.erase(place);
  const bool was_last = !record.has(role);
  if (record.holders.empty() && record.is_counted) {
    --given_to_[record.user];
    --given_;
  }
  if (record.holders.empty()) records_.erase(found);
  if (was_last && role > Role::parent) emptied(change.claim);
  if (!was_last || role != Role::deposit) return;
  if (const auto waiting = awaiting_adoption_.extract(id)) {
    for (const auto& answer : waiting.mapped()) answer();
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

std::optional<Tracker::Location> Tracker::find(Scope scope) const {
  if (scope.kind != Scope::Kind::process) {
    const std::optional<Pid> id = resolve(scope.id, role_of(scope.kind));
    return id ? std::optional(Location{*id}) : std::nullopt;
  }
  Location found{scope.id};
  for (const Role role : {Role::host, Role::parent}) {
    const std::optional<Pid> pid = resolve(found.id, role);
    if (!pid) continue;
    found.id = *pid;
    std::ranges::copy(holders(*pid, role), std::back_inserter(found.nodes));
  }
  return found.nodes.empty() ? std::nullopt : std::optional(std::move(found));
}

void Tracker::locate(Scope scope, ViewNumber view, Asker asker, const std::function<void(Location)>& answer) {
  if (auto found = find(scope)) return answer(std::move(*found));
  const auto conclude = [=, this] {
    INVARIANT(barrier_.is_settled(), "ID {} may be called absent before all claims are in", scope.id.number);
    answer(find(scope).value_or(Location{{scope.id.number, never_born}}));
  };
  if (asker == Asker::core) return when_settled(view, conclude);
  when_adopted(view, scope.id, conclude);
}

void Tracker::when_adopted(ViewNumber view, Pid id, std::function<void()> answer) {
  when_settled(view, [this, id, answer = std::move(answer)] {
    for (auto at = records_.lower_bound(id); at != records_.end() && id.matches(at->first); ++at) {
      if (at->second.has(Role::deposit)) return awaiting_adoption_[at->first].push_back(answer);
    }
    answer();
  });
}

void Tracker::when_settled(ViewNumber view, std::function<void()> answer) {
  if (view != roster_.view().number) return;
  if (barrier_.is_settled()) return answer();
  RARE("tracker waits for the view to settle");
  deferred_.push_back(std::move(answer));
}

void Tracker::when_whole(ViewNumber view, Scope scope, std::function<void()> answer) {
  if (view != roster_.view().number) return;
  if (is_whole(scope)) return answer();
  awaiting_whole_.emplace_back(scope, std::move(answer));
  muster_timer_.set_within(0ms);
}

Tracker::Tenure& Tracker::tenure_of(NodeId origin) {
  const bool has_all = origin == roster_.here() ? recovered_ : barrier_.is_settled();
  return tenures_.try_emplace(origin, Tenure{term_of(origin), has_all ? 0 : 2}).first->second;
}

bool Tracker::is_whole(Scope scope) {
  if (barrier_.is_settled()) return true;
  if (scope.id.is_bare() || tenure_of(scope.id.origin()).musters_owed != 0) return false;
  const auto found = records_.find(scope.id);
  return found == records_.end() ||
         !std::ranges::binary_search(found->second.holders, Holder{role_of(scope.kind), no_node});
}

std::vector<Claim> Tracker::dead_claims() const {
  std::vector<Claim> dead;
  for (const auto& [id, record] : records_) {
    for (const Holder& holder : record.holders) {
      if (holder.node == no_node) dead.push_back({id, holder.role});
    }
  }
  return dead;
}

void Tracker::muster() {
  if (awaiting_whole_.empty() || std::exchange(is_mustering_, true)) return;
  tenure_of(roster_.here());
  mustered_tenures_ = tenures_;
  mustered_claims_ = dead_claims();
  std::erase_if(mustered_claims_,
                [](const Claim& claim) { return claim.role < Role::group || claim.role > Role::job; });
  barrier_.musters().await(roster_.view().number, [this] { end_muster(); });
}

void Tracker::end_muster() {
  is_mustering_ = false;
  const auto has_lasted = [this](NodeId origin) {
    return tenures_.contains(origin) && mustered_tenures_.contains(origin) &&
           tenures_.at(origin).since == mustered_tenures_.at(origin).since;
  };
  for (auto& [origin, tenure] : tenures_) {
    if (has_lasted(origin) && tenure.musters_owed != 0) --tenure.musters_owed;
  }
  for (const Claim& claim : std::exchange(mustered_claims_, {})) {
    RARE("a node set is rid of a dead node before the view has settled");
    if (has_lasted(claim.id.origin())) apply(no_node, {claim, ClaimChange::Op::drop});
  }
  for (auto& [scope, answer] : std::exchange(awaiting_whole_, {}))
    when_whole(roster_.view().number, scope, std::move(answer));
  muster_timer_.set(0ms);
}

void Tracker::on_view(const ViewChange& change) {
  surrogates_.clear();
  deferred_.clear();
  awaiting_whole_.clear();
  awaiting_adoption_.clear();
  const bool has_skipped = std::exchange(last_view_, roster_.view().number) + 1 != roster_.view().number;
  absl::erase_if(tenures_, [&](const auto& entry) {
    return entry.first != roster_.here() && (has_skipped || tracker_of(entry.first) != roster_.here());
  });
  absl::erase_if(records_, [&](const auto& record) {
    return record.first.origin() != roster_.here() && !tenures_.contains(record.first.origin());
  });
  if (change.died.none()) return;
  for (auto& [id, record] : records_) {
    bool touched = false;
    for (Holder& holder : record.holders) {
      if (!change.has_died(holder.node)) continue;
      holder.node = no_node;
      touched = true;
    }
    if (touched) std::ranges::sort(record.holders);
    has_dead_holders_ |= touched;
  }
}

void Tracker::on_settled() {
  recovered_ = true;
  for (auto& [origin, tenure] : tenures_) tenure.musters_owed = 0;
  mustered_claims_.clear();
  if (std::exchange(has_dead_holders_, false)) {
    for (const Claim& claim : dead_claims()) apply(no_node, {claim, ClaimChange::Op::drop});
  }
  for (const auto& answer : std::exchange(deferred_, {})) answer();
  for (const auto& [scope, answer] : std::exchange(awaiting_whole_, {})) answer();
}

}  // namespace vproc
