// The nodes that pass a packet on, unchanged, between its two ends.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace vproc {

struct Way {
  NodeId first = no_node;       // None if the packet goes directly.
  NodeId second = no_node;      // None if one node passes it on.
  std::vector<NodeId> further;  // Only a detour round several broken links has any.

  // Either of the two may be none.
  static Way through(NodeId one, NodeId other) { return one == no_node ? Way{other} : Way{one, other}; }

  bool is_direct() const { return first == no_node; }
  bool has_any(const auto& is_such) const {
    return (first != no_node && is_such(first)) || (second != no_node && is_such(second)) ||
           std::ranges::any_of(further, is_such);
  }
  bool includes(NodeId node) const {
    return has_any([node](NodeId relay) { return relay == node; });
  }
  NodeId after(NodeId relay) const;  // None after the last.
  Way before(NodeId relay) const;
  Way followed_by(const Way& rest) const;
  Way reversed() const;
  bool operator==(const Way&) const = default;
};

}  // namespace vproc
