// How one node reaches many. It sends one message to each machine, whose gateway passes it on there, so
// nothing crosses the network twice. A machine of many nodes has a relay for each block of node numbers
// instead, and so has a cluster of very many machines. The relays are fixed, so the same links serve every
// job and stay warm.
#pragma once

#include <vector>

#include "link/roster.h"

namespace vproc {

struct Branch {
  NodeId via;
  std::vector<NodeId> nodes;  // May include `via`, and is just that if there is no relay.
};

// `fanout` is the size of a block, and up to so many targets need no relay. Among more than `most_machines`,
// blocks take no account of machines.
std::vector<Branch> branches_for(const Roster& roster, const NodeSet& targets, std::size_t fanout,
                                 std::size_t most_machines);
NodeSet set_of(const std::vector<NodeId>& nodes);

}  // namespace vproc
