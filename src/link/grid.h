// How a node reaches a cluster of very many machines over few connections.
//
// Node numbers are laid out in rows. Two nodes that share no row or column have two corners, which share one
// with each. So 62 connections, which all traffic keeps open, reach 1,000 nodes in two hops, and 126
// reach 4,000.
#pragma once

#include <optional>

#include "link/roster.h"
#include "link/way.h"

namespace vproc {

struct Grid {
  std::optional<std::size_t> width;  // By default, about the square root of the highest number.
  std::size_t least_machines = Machines::most_in_mesh + 1;

  bool is_used(const Roster& roster) const { return roster.machines().count() >= least_machines; }

  // The corner to take from here to a live node, other than `avoided`. None if the packet should go directly.
  NodeId corner(const Roster& roster, NodeId to, NodeId avoided) const;
  // Two relays that are in line with each other and with the ends, or one if the ends are in line. Each
  // attempt has others. Direct if there are none.
  Way zigzag(const Roster& roster, NodeId to, std::size_t attempt) const;
  std::size_t width_for(const Roster& roster) const;
  // Whether it shares a row or a column with this node.
  bool is_in_line(const Roster& roster, NodeId node) const;
};

}  // namespace vproc
