#include "link/gateways.h"

#include <algorithm>

namespace vproc {

// A coordinator has heartbeats to answer, and a draining node may stop at any moment.
NodeId gateway_for(const Roster& roster, NodeId node, const Way& avoided) {
  for (const NodeId candidate : roster.machines().nodes_beside(node)) {
    if (avoided.includes(candidate) || roster.is_suspect(candidate) || roster.is_draining(candidate))
      continue;
    if (std::ranges::count(roster.view().coordinators, candidate) == 0) return candidate;
  }
  return node;
}

Way way_by_gateways(const Roster& roster, NodeId to, const Way& avoided) {
  const NodeId here = roster.here();
  if (roster.machines().are_together(here, to)) return {};
  const NodeId ours = gateway_for(roster, here, avoided);
  const NodeId theirs = gateway_for(roster, to, avoided);
  return Way::through(ours == here ? no_node : ours, theirs == to ? no_node : theirs);
}

}  // namespace vproc
