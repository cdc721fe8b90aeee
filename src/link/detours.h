// The relays to try when the usual ways to a peer are silent. Each attempt has others.
#pragma once

#include <vector>

#include "link/grid.h"
#include "link/roster.h"
#include "link/way.h"

namespace vproc {

// One that keeps to the connections of shared ways. Direct if there is none.
Way cheap_detour(const Roster& roster, const Grid& grid, NodeId to, std::size_t attempt);

// One through any node that is no suspect. Direct if there is none.
Way any_detour(const Roster& roster, NodeId to, std::size_t attempt);

// About ten, through any nodes. They depend on the peer and not on us, so that its many callers open few
// connections.
std::vector<Way> search_for_detours(const Roster& roster, NodeId to, std::size_t attempt);

}  // namespace vproc
