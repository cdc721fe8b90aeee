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

// Waiting work that does not fit a node yet.
struct Passed {
  Backlog* backlog;
  const Turns::Contender* owner;
  double obstacles;
  bool lacks_devices;

  bool is_overdue() const {
    return static_cast<double>(backlog->cores_passed) >=
           backlog->demand->need.cores * obstacles * passes_per_obstacle;
  }
  // While it waits for a device, other work may as well have the cores.
  bool is_hindered_by(const Backlog& other) const {
    const auto is_wanted = [this](const auto& kind) {
      return backlog->demand->need.devices.contains(kind.first);
    };
    return !lacks_devices || std::ranges::any_of(other.demand->need.devices, is_wanted);
  }
  // Above 0 if its owner is so far behind that rival that the node should be kept.
  double claim_against(const Turns::Contender& rival) const {
    const auto level =
        owner->account == rival.account ? &Turns::Contender::of_user : &Turns::Contender::of_account;
    const double lag_asked = std::min(lag_per_obstacle * obstacles, most_lag_asked);
    return (rival.*level).standing - (owner->*level).standing - lag_asked * (rival.*level).fair_share;
  }
};

// The work of the same priority for which the node should be kept, in place of granting it to `fitting`.
Backlog* most_wronged(const std::vector<Passed>& passed, const Turns::Contender& rival,
                      const Backlog& fitting) {
  Backlog *others = nullptr, *own = nullptr;
  double strongest = 0;
  for (const Passed& one : passed) {
    if (one.owner->priority != rival.priority || !one.is_hindered_by(fitting)) continue;
    if (one.owner == &rival) {
      if (own == nullptr && one.is_overdue()) own = one.backlog;
    } else if (const double claim = one.claim_against(rival); claim > strongest) {
      strongest = claim;
      others = one.backlog;
    }
  }
  return others != nullptr ? others : own;
}

}  // namespace

bool Matcher::is_open(const NodeBook& node) const {
  return books_.is_known(node) && !node.is_short && node.member.takes_work &&
         !roster_.is_suspect(node.member.node);
}

bool Matcher::is_welcome(const Backlog& backlog, const NodeBook& node) const {
  const NodeId id = node.member.node;
  if (shunned_.contains({id, backlog.demand->user, id == backlog.next_source})) return false;
  return backlog.may_run_on(node.member, roster_.view()) &&
         !health_.is_passed_over(*backlog.demand, node.member);
}

bool Matcher::could_run(const Backlog& backlog, const NodeBook& node) const {
  return backlog.priority >= node.promised_to && is_welcome(backlog, node) &&
         claims_.leave_enough_for(backlog);
}

// Whether it would fit, but for needs of a lower priority. If not, such needs may as well fill the gap.
bool Matcher::is_blocked_by_lower(const Backlog& backlog, const NodeBook& node) {
  Amount room = node.free;
  Counts devices = node.free_devices;
  for (const HoldId id : node.holds) {
    const Booking& booking = *books_.find(id);
    if (turns_.priority_of(booking.demand.job) >= backlog.priority) continue;
    room = room + booking.nodes.at(node.member.node);
    add_to(devices, booking.demand.need.devices);
  }
  const Need& need = backlog.demand->need;
  return room.covers(need.on(node.member.capacity)) && covers(devices, need.devices);
}

bool Matcher::is_outranked(const Backlog& wide, const NodeBook& node) {
  if (wide.priority < node.promised_to) return true;
  const Backlog* first = turns_.has_work_above(wide.priority) ? choose(node).backlog : nullptr;
  return first != nullptr && first->priority > wide.priority;
}

// The first user in turn who has work that fits takes the room, unless that would stand in the way of a
// higher priority, or pass over a wide need once too often: that of a user who is well behind, or an earlier
// one of the same user's.
Matcher::Choice Matcher::choose(const NodeBook& node) {
  std::vector<Passed> passed;
  const auto unless_outranked = [&](Choice choice) {
    const auto higher = std::ranges::find_if(passed, [&](const Passed& one) {
      return one.backlog->priority > choice.backlog->priority && one.is_hindered_by(*choice.backlog) &&
             is_blocked_by_lower(*one.backlog, node);
    });
    return higher == passed.end() ? choice : Choice{higher->backlog, true};
  };
  for (const Turns::Contender& contender : turns_.contenders()) {
    std::optional<Passed> short_of_room, short_of_devices;  // This user's first of each.
    for (Backlog* backlog : contender.user->lineup) {
      if (!could_run(*backlog, node)) continue;
      const Need& need = backlog->demand->need;
      if (node.has_room_for(need)) {
        if (contender.user->is_newcomer)
          return unless_outranked({.backlog = backlog, .is_for_newcomer = true});
        Backlog* wronged = most_wronged(passed, contender, *backlog);
        return unless_outranked(wronged != nullptr ? Choice{wronged, true} : Choice{backlog});
      }
      const bool lacks_devices = !need.devices.empty() && !covers(node.free_devices, need.devices);
      std::optional<Passed>& own = lacks_devices ? short_of_devices : short_of_room;
      if (own || node.is_stuck || backlog->available <= backlog->kept.size()) continue;
      own = Passed{backlog, &contender, std::max(obstacles(node, need.on(node.member.capacity)), 1.0),
                   lacks_devices};
      passed.push_back(*own);
    }
    if (short_of_room && short_of_room->is_overdue()) return unless_outranked({short_of_room->backlog, true});
  }
  return {};
}

// It counts though the earlier need could not have run just there or then. The later work may always land on
// small nodes, and a need has the claim on its counted things only for moments.
void Matcher::note_passing(const Backlog& served) {
  for (Backlog* passed : turns_.lineup_of(served)) {
    if (passed == &served) return;
    passed->cores_passed += served.demand->need.cores;
    for (const auto& [name, count] : served.demand->need.counts) {
      if (passed->demand->need.counts.contains(name)) passed->counts_passed[name] += count;
    }
  }
}

bool Matcher::could_take(const NodeBook& node, HoldId id, const Booking& booking, const Reach& reach) const {
  const Need need = booking.as_granted().need;
  const Capacity& capacity = node.member.capacity;
  const bool has_room = !node.is_short && need.suits(capacity) && node.has_room_for(need);
  return books_.is_known(node) && reach.is_admitted_by(node.member) &&
         !roster_.is_suspect(node.member.node) && (node.holds.contains(id) || has_room);
}

void Matcher::book_move(HoldId id, NodeId source, NodeBook& to, bool is_to_thing) {
  const Booking& booking = *books_.find(id);
  const Duration age = timers_.now() - booking.since;
  const bool is_booked = to.holds.contains(id);
  const Demand demand = booking.as_granted();
  books_.add(id, demand, to, demand.need.on(to.member.capacity), age);
  post_.send(
      to.member.node,
      Reserve{*tenure_, roster_.incarnation_of(source), {id, demand, true}, age, is_booked, 0, is_to_thing});
}

// A need that is to leave its node goes before any waiting work.
void Matcher::grant_wishes() {
  std::erase_if(wishes_, [this](const auto& entry) {
    const auto [id, source] = entry.first;
    const Wish& wish = entry.second;
    const Booking* booking = books_.find(id);
    NodeBook* best = nullptr;
    for (auto& [number, node] : books_.nodes()) {
      if (booking == nullptr || number == source || !wish.reach.includes(node.member)) continue;
      if (wish.reach.node == no_node && node.kept_for != nullptr) continue;
      if (!could_take(node, id, *booking, wish.reach) ||
          (best != nullptr && node.free.cores >= best->free.cores))
        continue;
      const bool is_named = wish.reach.node != no_node || wish.reach.machine;
      if (is_named || !health_.is_passed_over(booking->demand, node.member)) best = &node;
    }
    if (best != nullptr) {
      book_move(id, source, *best, wish.reach.is_to_thing);
      return true;
    }
    const NodeBook* named = books_.node(wish.reach.node);
    const bool is_silent =
        named != nullptr && (!books_.is_known(*named) || roster_.is_suspect(wish.reach.node));
    if (booking != nullptr && (is_silent || timers_.now() < wish.until)) return false;
    post_.send(source, NoRoom{id});
    return true;
  });
}

bool Matcher::take_from_kept_node(NodeBook& node, const Backlog* other_use) {
  if (!may_move_ || node.promised_to != lowest_priority) return false;
  for (NodeBook* kept : books_.kept()) {
    if (kept->leaving || !kept->evicted.empty()) continue;
    if (other_use != nullptr && (timers_.now() - kept->kept_since < patience_with_obstacles ||
                                 other_use->priority > kept->kept_for->priority))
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
