// A peer that has acknowledged nothing for some time, although data is waiting for it.
#pragma once

#include "base/ids.h"
#include "base/timers.h"

namespace vproc {

struct Stall {
  NodeId peer{};
  Duration length{};
  NodeId hop = no_node;     // The first on a shared way to it, if one was taken.
  bool is_blocked = false;  // A node on the way has said so.
};

}  // namespace vproc
