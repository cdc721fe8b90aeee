// Which running needs are to be evicted for waiting work whose priority is above 0.
//
// A plan starts afresh from the books each time. Each waiting process is promised room that is free or is
// being freed already, and only failing that does it cost an eviction. So no more are evicted than waiting
// work can replace, and none for a need that could not run even then.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "room/claims.h"

namespace vproc::room {

struct Clearing {
  std::vector<std::pair<NodeId, HoldId>> victims;
  std::map<NodeId, Priority> promised;  // The lowest priority that has been promised room on each node.
};

// `may_run` says whether the work could be granted that node, given room and counted things.
using MayRun = std::function<bool(const Backlog&, const NodeBook&)>;
Clearing plan_clearing(Books& books, Turns& turns, const Claims& claims, Instant now, const MayRun& may_run);

}  // namespace vproc::room
