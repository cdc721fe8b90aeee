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

Tracker::Tracker(const Roster& roster, Post& post, Barrier& barrier, std::uint32_t serials,
                 std::uint64_t serial_offset)
    : roster_(roster),
      barrier_(barrier),
      serials_(serials),
      // Each incarnation starts elsewhere, so that a PID that a user remembers is not soon someone else's.
      // Views are numbered alike in every cluster, so the offset must do that for a cluster's successor.
      next_serial_(static_cast<std::uint32_t>((mix(roster.self().since) + serial_offset) % serials)) {
  post.on<ClaimChange>([this](Incarnation from, const ClaimChange& change) {
    const NodeId origin = change.claim.id.origin();
    if (tracker_of(origin) != roster_.here() || change.view < term_of(origin)) {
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
  const bool was_last = role > Role::parent && !record.has(role);
  if (record.holders.empty() && record.is_counted) {
    --given_to_[record.user];
    --given_;
  }
  if (record.holders.empty()) records_.erase(found);
  if (was_last) emptied(change.claim);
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

void Tracker::locate(Scope scope, ViewNumber view, const std::function<void(Location)>& answer) {
  if (auto found = find(scope)) return answer(std::move(*found));
  when_settled(view, [=, this] {
    INVARIANT(barrier_.is_settled(), "ID {} may be called absent before all claims are in", scope.id.number);
    answer(find(scope).value_or(Location{{scope.id.number, never_born}}));
  });
}

void Tracker::when_settled(ViewNumber view, std::function<void()> answer) {
  if (view != roster_.view().number) return;
  if (barrier_.is_settled()) return answer();
  RARE("tracker waits for the view to settle");
  deferred_.push_back(std::move(answer));
}

void Tracker::on_view(const ViewChange& change) {
  surrogates_.clear();
  deferred_.clear();
  absl::erase_if(records_, [&](const auto& record) { return record.first.origin() != roster_.here(); });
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
  if (has_dead_holders_) {
    has_dead_holders_ = false;
    std::vector<Claim> dead;
    for (const auto& [id, record] : records_) {
      for (const Holder& holder : record.holders) {
        if (holder.node == no_node) dead.push_back({id, holder.role});
      }
    }
    for (const Claim& claim : dead) apply(no_node, {claim, ClaimChange::Op::drop});
  }
  for (const auto& answer : std::exchange(deferred_, {})) answer();
}

}  // namespace vproc
