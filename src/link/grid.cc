#include "link/grid.h"

namespace vproc {

// It grows in few steps, since each costs every node new connections. Two nodes need not agree on it.
std::size_t Grid::width_for(const Roster& roster) const {
  if (width) return *width;
  const std::size_t highest = number_of(roster.view().members.back().node);
  std::size_t side = 32;
  while (side * side < highest) side += 16;
  return side;
}

bool Grid::is_in_line(const Roster& roster, NodeId node) const {
  const std::size_t side = width_for(roster), own = number_of(roster.here());
  return number_of(node) / side == own / side || number_of(node) % side == own % side;
}

// Our own row comes first, so that what a node sends to all leaves by its row, and what all send to it
// arrives by its column. But a corner on the machine of either end makes one of the hops nearly free.
NodeId Grid::corner(const Roster& roster, NodeId to, NodeId avoided) const {
  if (!is_used(roster)) return no_node;
  const auto crossing = [side = width_for(roster)](NodeId row_of, NodeId column_of) {
    return static_cast<NodeId>(number_of(row_of) / side * side + number_of(column_of) % side);
  };
  const NodeId here = roster.here();
  const NodeId in_row = crossing(here, to);
  const NodeId in_column = crossing(to, here);
  if (in_row == here || in_row == to) return no_node;

  const auto will_do = [&](NodeId node) { return node != avoided && roster.accepts_work(node); };
  if (!will_do(in_column)) return will_do(in_row) ? in_row : no_node;
  if (!will_do(in_row)) return in_column;
  if (roster.is_late(in_row) != roster.is_late(in_column)) return roster.is_late(in_row) ? in_column : in_row;
  const auto together = [&](NodeId a, NodeId b) {
    return roster.find(a)->machine == roster.find(b)->machine;
  };
  return together(in_column, to) && !together(in_row, here) ? in_column : in_row;
}

Way Grid::zigzag(const Roster& roster, NodeId to, std::size_t attempt) const {
  const std::size_t side = width_for(roster), own = number_of(roster.here()), other = number_of(to);
  const auto at = [side](std::size_t row, std::size_t column) {
    return static_cast<NodeId>(row * side + column);
  };
  const auto will_do = [&](NodeId node) {
    return node != roster.here() && node != to && roster.is_up(node) && !roster.is_suspect(node) &&
           !roster.is_late(node);
  };
  for (std::size_t i = 0; i < side; ++i) {
    const std::size_t line = (other / side + other + attempt + i) % side;
    const bool shares_column = own % side == other % side;
    const NodeId first = shares_column ? at(line, own % side) : at(own / side, line);
    const NodeId second = shares_column ? first : at(other / side, line);
    if (will_do(first) && will_do(second)) return {first, second == first ? no_node : second};
  }
  return {};
}

}  // namespace vproc
