#include "room/claims.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace vproc::room {
namespace {

// A need has the claim out of turn once its user's later work has taken this many times what it wants.
constexpr std::uint64_t passes_before_claim = 32;

std::uint32_t wanted_by(const Backlog& backlog, const std::string& name) {
  return count_in(backlog.demand->need.counts, name);
}

// On a full farm every claim lies idle, and so goes round a job's work. That must not change the order of
// frames that are alike but for their memory, as one that was parked is.
bool is_elder_of(const Backlog& elder, const Backlog& claimant) {
  const auto kind_of = [](const Demand& demand) {
    return std::tie(demand.job, demand.niceness, demand.need.cores, demand.need.counts);
  };
  return kind_of(*elder.demand) == kind_of(*claimant.demand) && elder.first < claimant.first;
}

}  // namespace

bool Claims::could_claim(const Backlog& backlog) const {
  const auto would_do = [&](const Member& node) {
    return !roster_.is_suspect(node.node) && backlog.may_run_on(node, roster_.view());
  };
  return backlog.available != 0 && books_.has_in_all(backlog.demand->need.counts) &&
         std::ranges::any_of(roster_.view().members, would_do);
}

// Work that leaves the things idle passes the turn to its user's other work, as it does to other users'.
const Backlog* Claims::first_of(const User& user, const std::string& name) const {
  const Backlog* first = nullptr;
  for (const Backlog* backlog : user.lineup) {
    if (first != nullptr && count_in(first->idle_claims, name) <= count_in(backlog->idle_claims, name))
      continue;
    if (wanted_by(*backlog, name) != 0 && backlog->available > backlog->kept.size() && could_claim(*backlog))
      first = backlog;
  }
  return first;
}

const Backlog* Claims::first_in_turn(const std::string& name) {
  const auto rank_of = [&](const Party& party) {
    return std::pair(!party.is_newcomer || party.was_charged, turns_.standing_for(party, name));
  };
  const Backlog* next = nullptr;
  std::array<std::pair<bool, double>, 2> best_rank;
  for (const Turns::Contender& contender : turns_.contenders()) {
    if (next != nullptr && contender.priority < next->priority) break;
    const std::array rank{rank_of(*contender.account), rank_of(*contender.user)};
    if (next != nullptr && rank >= best_rank) continue;
    const Backlog* first = first_of(*contender.user, name);
    if (first == nullptr) continue;
    next = first;
    best_rank = rank;
  }
  return next;
}

const Backlog* Claims::next_for(const std::string& name) {
  const Backlog* next = first_in_turn(name);
  const int priority = next != nullptr ? next->priority : lowest_priority;
  // A node that has been emptied for a need must not stand idle for long.
  for (const NodeBook* node : books_.kept()) {
    const Backlog& wide = *node->kept_for;
    if (wide.priority >= priority && wanted_by(wide, name) != 0 && node->has_room_for(wide.demand->need) &&
        could_claim(wide))
      return &wide;
  }
  // A user whose later work takes what others leave may never be next in turn.
  for (const Turns::Contender& contender : turns_.contenders()) {
    if (contender.priority < priority) break;
    for (const Backlog* backlog : contender.user->lineup) {
      const std::uint32_t passed = count_in(backlog->counts_passed, name);
      if (passed > passes_before_claim * wanted_by(*backlog, name) && could_claim(*backlog)) return backlog;
    }
  }
  return next;
}

// A claim on several stays, or what has been saved up for it would be lost.
bool Claims::review() {
  const auto was_removed = [this](const auto& claim) { return !books_.totals().contains(claim.first); };
  bool has_changed = std::erase_if(claims_, was_removed) != 0;
  for (const auto& total : books_.totals()) {
    const std::string& name = total.first;
    const Backlog* next = next_for(name);
    const auto claim = std::ranges::find_if(claims_, [&](const auto& one) { return one.first == name; });
    const Backlog* claimant = claim != claims_.end() ? claim->second : nullptr;
    if (claimant == next) continue;
    const bool is_saving_up = claimant != nullptr && wanted_by(*claimant, name) > 1 && could_claim(*claimant);
    if (is_saving_up && (next == nullptr || next->priority <= claimant->priority)) continue;
    has_changed = true;
    if (claimant != nullptr) claims_.erase(claim);
    if (next != nullptr) claims_.emplace_back(name, next);
  }
  return has_changed;
}

bool Claims::drop(const Backlog& backlog) {
  waivers_.erase(&backlog);
  return std::erase_if(claims_, [&](const auto& claim) { return claim.second == &backlog; }) != 0;
}

void Claims::pass_time(Duration span) {
  std::erase_if(claims_, [&](const auto& claim) {
    const auto& [name, claimant] = claim;
    if (books_.free_of(name) < wanted_by(*claimant, name)) return false;
    turns_.charge(*claimant->asked, name, span);
    return true;
  });
}

bool Claims::waive(const std::function<bool(const Backlog&)>& lacks_node) {
  end_waivers();
  for (const auto& [name, claimant] : claims_) {
    const bool outranks_some =
        !turns_.contenders().empty() && turns_.contenders().back().priority < claimant->priority;
    if (outranks_some && books_.free_of(name) != 0 && lacks_node(*claimant)) waivers_.insert(claimant);
  }
  return !waivers_.empty();
}

std::set<const Backlog*> Claims::ahead_of(const Backlog& backlog) const {
  std::set<const Backlog*> ahead;
  bool is_older = true;
  for (const auto& [name, claimant] : claims_) {
    is_older &= claimant != &backlog;
    if (claimant->priority > backlog.priority || (claimant->priority == backlog.priority && is_older))
      ahead.insert(claimant);
  }
  return ahead;
}

bool Claims::leave_enough_for(const Backlog& backlog) const {
  return std::ranges::all_of(backlog.demand->need.counts, [&](const auto& wanted) {
    std::uint64_t claimed = 0;
    for (const Backlog* claimant : ahead_of(backlog)) {
      if (claimant->priority > backlog.priority && waivers_.contains(claimant)) continue;
      if (!is_elder_of(backlog, *claimant)) claimed += wanted_by(*claimant, wanted.first);
    }
    return wanted.second + claimed <= books_.free_of(wanted.first);
  });
}

}  // namespace vproc::room
