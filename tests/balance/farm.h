// Views for tests of placement and balancing.
#pragma once

#include "link/roster.h"

namespace vproc::balance {

inline View view_of(int nodes, ViewNumber number = 1) {
  View view{.number = number};
  for (int node = 1; node <= nodes; ++node) view.members.push_back({.node = NodeId(node), .since = 1});
  return view;
}

}  // namespace vproc::balance
