// The nodes against which a node tests its data path.
#pragma once

#include "membership/context.h"

namespace vproc::membership {

inline constexpr std::size_t most_witnesses = 7;

// Members that are neither `unfit` nor being removed, in random order. Nodes of one machine share its
// fate, so where there are three machines or more, each witness is on a different one and none is on ours.
std::vector<NodeId> choose_witnesses(Context& context, const NodeSet& unfit);

}  // namespace vproc::membership
