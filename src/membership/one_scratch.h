// Invariant: all members that take work give their jobs the same /tmp. Charter::admit sees to that.
//
// The first to join may be the one that is wrong, as when its daemon has started before `scratch` was
// mounted. So it gives way once more machines agree on another.
#pragma once

#include <map>
#include <set>

#include "link/roster.h"

namespace vproc {

// `members` gives each live Member, and may have `node` itself. `absent` are those that are down. If only
// another scratch was in use among them, one machine is too few to replace it, since they may be restarting.
// Machines that have none must outnumber them.
bool scratch_allows_work(const Member& node, auto&& members, auto&& absent) {
  const Scratch own = node.capacity.scratch;
  std::map<Scratch, std::set<std::string_view>> rivals;
  for (const Member& member : members) {
    if (member.node == node.node || own.may_be(member.capacity.scratch)) continue;
    if (member.takes_work) return false;
    if (member.capacity.scratch.folders != Scratch::none)
      rivals[member.capacity.scratch].insert(member.machine);
  }
  bool was_own_in_use = false;
  std::set<std::string_view> absent_rivals;
  for (const Member& member : absent) {
    const Scratch theirs = member.capacity.scratch;
    if (!member.takes_work || theirs.folders <= Scratch::none) continue;
    was_own_in_use |= own.may_be(theirs);
    if (!own.may_be(theirs) && member.machine != node.machine && member.node != node.node)
      absent_rivals.insert(member.machine);
  }
  const bool needs_ally = !absent_rivals.empty() && !was_own_in_use;
  if (rivals.empty() && !needs_ally) return true;
  std::set<std::string_view> allies{node.machine};
  for (const Member& member : members) {
    const Scratch theirs = member.capacity.scratch;
    if (theirs.folders == Scratch::untold || !own.may_be(theirs)) continue;
    allies.insert(member.machine);
    was_own_in_use |= member.takes_work;
  }
  if (needs_ally && allies.size() <= (own.folders == Scratch::none ? absent_rivals.size() : 1)) return false;
  // A new one on a machine's own disk may be a bare mount point, as after a power cut, so it wins no tie.
  const bool may_be_bare = own.disk != 0 && !was_own_in_use && allies.size() == 1;
  return std::ranges::none_of(
      rivals, [&](const auto& rival) { return may_be_bare || rival.second.size() > allies.size(); });
}

}  // namespace vproc
