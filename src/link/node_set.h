// A set of nodes, by number.
#pragma once

#include <bitset>
#include <vector>

#include "base/ids.h"

namespace vproc {

using NodeSet = std::bitset<max_node + 1>;

// In order of number.
inline std::vector<NodeId> nodes_in(const NodeSet& set) {
  std::vector<NodeId> nodes;
  for (std::size_t number = set._Find_first(); number < set.size(); number = set._Find_next(number))
    nodes.push_back(static_cast<NodeId>(number));
  return nodes;
}

}  // namespace vproc
