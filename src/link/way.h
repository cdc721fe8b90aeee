// The nodes that pass a packet on, unchanged, between its two ends.
#pragma once

#include "base/ids.h"

namespace vproc {

struct Way {
  NodeId first = no_node;   // None if the packet goes directly.
  NodeId second = no_node;  // None if one node passes it on.

  // Either of the two may be none.
  static Way through(NodeId one, NodeId other) { return one == no_node ? Way{other} : Way{one, other}; }

  bool is_direct() const { return first == no_node; }
  bool includes(NodeId node) const { return node != no_node && (node == first || node == second); }
  Way reversed() const { return through(second, first); }
  bool operator==(const Way&) const = default;
};

}  // namespace vproc
