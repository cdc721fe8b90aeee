// A peer that has acknowledged nothing for some time, although data is waiting for it.
#pragma once

#include "base/ids.h"
#include "base/timers.h"

namespace vproc {

struct Stall {
  NodeId peer{};
  Duration length{};
};

}  // namespace vproc
