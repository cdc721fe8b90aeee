// Resource limits, on their way from a client to its job.
#pragma once

#include <vector>

#include "streams/launcher.h"

namespace vproc::client {

std::vector<ResourceLimit> own_limits();

// Those of `wanted` that are sound, and differ from this process's own. Most callers have a daemon's limits,
// so their jobs' processes have nothing to carry from node to node.
std::vector<ResourceLimit> limits_unlike_own(const std::vector<ResourceLimit>& wanted);

}  // namespace vproc::client
