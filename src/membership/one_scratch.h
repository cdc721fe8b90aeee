// Invariant: all members that take work give their jobs the same /tmp. Charter::admit sees to that.
//
// The first to join may be the one that is wrong, as when its daemon has started before `scratch` was
// mounted. So it gives way once more machines agree on another.
#pragma once

#include <map>
#include <set>

#include "link/roster.h"

namespace vproc {

// `members` gives each live Member. It may have `node` itself.
bool scratch_allows_work(const Member& node, auto&& members) {
  const Scratch own = node.capacity.scratch;
  std::map<Scratch, std::set<std::string_view>> rivals;
  for (const Member& member : members) {
    if (member.node == node.node || own.may_be(member.capacity.scratch)) continue;
    if (member.takes_work) return false;
    if (member.capacity.scratch.folders != Scratch::none)
      rivals[member.capacity.scratch].insert(member.machine);
  }
  if (rivals.empty()) return true;
  std::set<std::string_view> allies{node.machine};
  for (const Member& member : members) {
    const Scratch theirs = member.capacity.scratch;
    if (theirs.folders != Scratch::untold && own.may_be(theirs)) allies.insert(member.machine);
  }
  return std::ranges::none_of(rivals, [&](const auto& rival) { return rival.second.size() > allies.size(); });
}

}  // namespace vproc
