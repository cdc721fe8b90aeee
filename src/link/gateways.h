// How the nodes of two machines share one connection: each machine has a gateway, which its other nodes reach
// through shared memory. Nodes need not agree on the gateways, since each packet names its own way.
#pragma once

#include "link/roster.h"
#include "link/way.h"

namespace vproc {

// The gateway of a live node's machine, other than those on `avoided`. It is that node if no other will do.
NodeId gateway_for(const Roster& roster, NodeId node, const Way& avoided = {});

// The way from here to a live node, by the gateways of both machines.
Way way_by_gateways(const Roster& roster, NodeId to, const Way& avoided);

}  // namespace vproc
