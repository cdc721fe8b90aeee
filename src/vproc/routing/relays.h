// How one node reaches many: through one relay for each block of node numbers. The blocks are fixed, so
// the same links serve every job and stay warm.
#pragma once

#include <vector>

#include "link/roster.h"

namespace vproc {

struct Branch {
  NodeId via;
  std::vector<NodeId> nodes;  // May include `via`, and is just that if there is no relay.
};

std::vector<Branch> branches_for(const Roster& roster, const NodeSet& targets, std::size_t fanout);
std::vector<NodeId> nodes_in(const NodeSet& set);
NodeSet set_of(const std::vector<NodeId>& nodes);
NodeSet all_members(const Roster& roster);

}  // namespace vproc
