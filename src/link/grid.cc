#include "link/grid.h"

namespace vproc {

NodeId Grid::crossing(NodeId row_of, NodeId column_of) const {
  return static_cast<NodeId>(number_of(row_of) / width * width + number_of(column_of) % width);
}

// Our own row comes first, so that what a node sends to all leaves by its row, and what all send to it
// arrives by its column. But a corner on the machine of either end makes one of the hops nearly free.
NodeId Grid::corner(const Roster& roster, NodeId to, NodeId avoided) const {
  const NodeId here = roster.here();
  const NodeId in_row = crossing(here, to);
  const NodeId in_column = crossing(to, here);
  if (!is_used(roster) || in_row == here || in_row == to) return no_node;

  const auto will_do = [&](NodeId node) { return node != avoided && roster.accepts_work(node); };
  if (!will_do(in_column)) return will_do(in_row) ? in_row : no_node;
  if (!will_do(in_row)) return in_column;
  const auto together = [&](NodeId a, NodeId b) {
    return roster.find(a)->machine == roster.find(b)->machine;
  };
  return together(in_column, to) && !together(in_row, here) ? in_column : in_row;
}

}  // namespace vproc
