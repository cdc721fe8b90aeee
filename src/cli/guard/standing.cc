#include "cli/guard/standing.h"

#include <algorithm>
#include <array>

namespace vproc::guard {
namespace {

bool is_whole(const Standing& disk) {
  return !disk.is_torn && !disk.is_just_restored && disk.position.index != 0;
}

bool is_lost(const Standing& disk) {
  return disk.is_damaged || (disk.position.index == 0 && !disk.is_seconder);
}

bool can_elect(const Standing& ours, const Standing& best) {
  return is_whole(ours) && std::ranges::count(best.voters, ours.member, &etcd::Voter::id) != 0;
}

// A torn disk outranks a whole one only as the newest of several copies.
bool gives_way(const Standing& disk, const Standing& other, const Standing& third) {
  if (!disk.is_torn || !is_whole(other)) return false;
  return disk.is_damaged || disk.position.index <= other.position.index ||
         (!third.is_torn && !third.is_joining);
}

// Beside a lost disk the best may lack confirmed records, so only the operator may go on from it. To restore
// a snapshot is to say so.
std::optional<Revival> plan_in_order(const Standing& best, const Standing& second, const Standing& least) {
  if (best.is_damaged) return std::nullopt;
  if (best.is_torn) {
    if ((is_lost(second) && !second.is_joining) || (is_lost(least) && !least.is_joining)) return std::nullopt;
    return Revival{.source = best.peer_url, .is_source_torn = true};
  }
  const bool is_needed = !can_elect(second, best) || least.is_seconder;
  if (!best.is_just_restored && (!is_needed || is_lost(second) || is_lost(least))) return std::nullopt;
  const auto seconder = std::ranges::find_if(best.voters, [&](const etcd::Voter& voter) {
    return voter.peer_url == second.peer_url || voter.peer_url == least.peer_url;
  });
  if (seconder == best.voters.end()) return std::nullopt;
  return Revival{.source = best.peer_url, .seconder = *seconder, .cluster = best.cluster};
}

}  // namespace

bool is_ahead(const Standing& ours, const Standing& theirs, const Standing& third) {
  if (gives_way(theirs, ours, third)) return true;
  if (gives_way(ours, theirs, third)) return false;
  const bool is_behind =
      std::tie(theirs.position, theirs.peer_url) < std::tie(ours.position, ours.peer_url) &&
      std::ranges::includes(ours.known_members, theirs.known_members);
  const bool is_outvoted = std::ranges::any_of(third.known_members, [&](std::uint64_t id) {
    return ours.known_members.contains(id) && !theirs.known_members.contains(id);
  });
  return is_behind || is_outvoted;
}

std::optional<Revival> plan_revival(const Standing& one, const Standing& another, const Standing& third) {
  std::array all{one, another, third};
  std::ranges::sort(all, {}, &Standing::peer_url);
  do {
    const auto& [best, second, least] = all;
    if (is_ahead(best, second, least) && is_ahead(best, least, second) && !is_ahead(least, second, best))
      return plan_in_order(best, second, least);
  } while (std::ranges::next_permutation(all, {}, &Standing::peer_url).found);
  return std::nullopt;
}

}  // namespace vproc::guard
