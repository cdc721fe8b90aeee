// The rules by which the matcher fills a node: which waiting work it takes, when it is kept for a wide need
// instead, and which running needs move to it.
#include <algorithm>
#include <cmath>

#include "base/invariant.h"
#include "room/matcher.h"

namespace vproc::room {
namespace {

// A node is kept for a user who is behind by this much of a fair share for each need that is in the way.
constexpr double lag_per_obstacle = 0.3;
// No more is asked than a user can come to be owed, or a node with many needs would never be kept.
constexpr double most_lag_asked = Turns::greatest_lag * 2 / 3;
// It is kept ahead of a user's own later work once that has had this many times its cores for each need in
// the way.
constexpr double passes_per_obstacle = 6;
// Needs that are in the way have this long to end by themselves, before they take room that waiting work
// could use.
constexpr Duration patience_with_obstacles = 20s;

// About how many of the node's needs must end before `wanted` fits.
double obstacles(const NodeBook& node, Amount wanted) {
  const Amount lacking = wanted - node.free, held = node.size() - node.free;
  const auto part = [](std::uint64_t some, std::uint64_t all) {
    return static_cast<double>(some) / static_cast<double>(std::max<std::uint64_t>(all, 1));
  };
  const double fraction = std::max(part(lacking.cores, held.cores), part(lacking.memory, held.memory));
  return std::ceil(static_cast<double>(node.holds.size()) * fraction);
}

}  // namespace

bool Matcher::could_run(const Backlog& backlog, const NodeBook& node) const {
  const NodeId id = node.member.node;
  if (shunned_.contains({id, backlog.demand->user, id == backlog.next_source})) return false;
  return backlog.may_run_on(node.member, roster_.view()) && claims_.leave_enough_for(backlog) &&
         !health_.is_passed_over(*backlog.demand, node.member);
}

// The first user in turn who has work that fits takes the room, unless that would pass over a wide need once
// too often: that of a user who is well behind, or an earlier one of the same user's.
Matcher::Choice Matcher::choose(const NodeBook& node) {
  struct Passed {
    Backlog* backlog;
    double standing, obstacles;

    bool is_overdue() const {
      return static_cast<double>(backlog->cores_passed) >=
             backlog->demand->need.cores * obstacles * passes_per_obstacle;
    }
  };
  std::vector<Passed> passed;
  for (const auto& [account, standing] : turns_.contenders()) {
    std::optional<Passed> own;
    for (Backlog* backlog : account->lineup) {
      if (!could_run(*backlog, node)) continue;
      const Amount wanted = backlog->demand->need.on(node.member.capacity);
      if (!node.free.covers(wanted)) {
        if (!own && !node.is_stuck && backlog->available > backlog->kept.size())
          own = Passed{backlog, standing, obstacles(node, wanted)};
        continue;
      }
      if (account->is_newcomer) return {.backlog = backlog, .is_for_newcomer = true};
      const auto claim = [&, its_standing = standing](const Passed& one) {
        const double lag_asked = std::min(lag_per_obstacle * one.obstacles, most_lag_asked);
        return its_standing - one.standing - lag_asked * turns_.fair_share();
      };
      const auto strongest = std::ranges::max_element(passed, {}, claim);
      if (strongest != passed.end() && claim(*strongest) > 0) return {strongest->backlog, true};
      if (own && own->is_overdue()) return {own->backlog, true};
      return {backlog};
    }
    if (own && own->is_overdue()) return {own->backlog, true};
    if (own) passed.push_back(*own);
  }
  return {};
}

// It counts though the earlier need could not have run just there or then. The later work may always land on
// small nodes, and a need has the claim on its counted things only for moments.
void Matcher::note_passing(const Backlog& served) {
  for (Backlog* passed : turns_.lineup_of(served.demand->user)) {
    if (passed == &served) return;
    passed->cores_passed += served.demand->need.cores;
    for (const auto& [name, count] : served.demand->need.counts) {
      if (passed->demand->need.counts.contains(name)) passed->counts_passed[name] += count;
    }
  }
}

bool Matcher::could_take(const NodeBook& node, HoldId id, const Booking& booking) const {
  const Need need = booking.as_granted().need;
  const Capacity& capacity = node.member.capacity;
  const bool has_room = !node.is_short && need.suits(capacity) && node.has_room_for(need);
  return books_.is_known(node) && node.member.takes_needs() && !roster_.is_suspect(node.member.node) &&
         (node.holds.contains(id) || has_room);
}

void Matcher::book_move(HoldId id, NodeId source, NodeBook& to) {
  const Booking& booking = *books_.find(id);
  const Duration age = timers_.now() - booking.since;
  const bool is_booked = to.holds.contains(id);
  const Demand demand = booking.as_granted();
  books_.add(id, demand, to, demand.need.on(to.member.capacity), age);
  post_.send(to.member.node,
             Reserve{*tenure_, roster_.incarnation_of(source), {id, demand, true}, age, is_booked});
}

// A need that is to leave its node goes before any waiting work.
void Matcher::grant_wishes() {
  std::erase_if(wishes_, [this](const auto& entry) {
    const auto& [id, wish] = entry;
    const Booking* booking = books_.find(id);
    NodeBook* best = nullptr;
    for (auto& [number, node] : books_.nodes()) {
      if (booking == nullptr || number == wish.source || !wish.reach.includes(node.member)) continue;
      if (wish.reach.node == no_node && node.kept_for != nullptr) continue;
      if (!could_take(node, id, *booking) || (best != nullptr && node.free.cores >= best->free.cores))
        continue;
      const bool is_named = wish.reach.node != no_node || wish.reach.machine;
      if (is_named || !health_.is_passed_over(booking->demand, node.member)) best = &node;
    }
    if (best != nullptr) {
      book_move(id, wish.source, *best);
      return true;
    }
    const NodeBook* named = books_.node(wish.reach.node);
    const bool is_silent =
        named != nullptr && (!books_.is_known(*named) || roster_.is_suspect(wish.reach.node));
    if (booking != nullptr && (is_silent || timers_.now() < wish.until)) return false;
    post_.send(wish.source, NoRoom{id});
    return true;
  });
}

bool Matcher::take_from_kept_node(NodeBook& node, bool has_other_use) {
  if (!may_move_) return false;
  for (NodeBook* kept : books_.kept()) {
    if (kept->leaving || (has_other_use && timers_.now() - kept->kept_since < patience_with_obstacles))
      continue;
    const auto could_come = [&](const Obstacle& obstacle) {
      if (!node.free.covers({obstacle.cores, obstacle.memory}) || timers_.now() < obstacle.movable_from)
        return false;
      const Booking& booking = *books_.find(obstacle.id);
      return booking.nodes.size() == 1 && booking.offered_to == no_node &&
             booking.demand.reach.includes(node.member) && could_take(node, obstacle.id, booking) &&
             !health_.is_passed_over(booking.demand, node.member);
    };
    const auto chosen = std::ranges::find_if(kept->movable, could_come);
    if (chosen == kept->movable.end()) continue;
    RARE("need is moved to empty a node");
    const HoldId id = chosen->id;
    kept->movable.erase(chosen);
    kept->leaving = id;
    books_.find(id)->was_asked_to_move = true;
    book_move(id, kept->member.node, node);
    return true;
  }
  return false;
}

}  // namespace vproc::room
