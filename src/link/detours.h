// The relays to try when the usual ways to a peer are silent.
#pragma once

#include <vector>

#include "link/roster.h"
#include "link/way.h"

namespace vproc {

inline constexpr std::size_t single_detours = 3;  // Up to this attempt, one is tried at a time.

// Each attempt has others. They depend on the peer and not on us, so that its many callers open few
// connections.
std::vector<Way> choose_detours(const Roster& roster, NodeId to, std::size_t attempt);

}  // namespace vproc
