// Whether a process must stay on this node just now.
#pragma once

#include "vproc/process/in_flight.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

// It must while something about it is under way whose state is on this node, and does not travel. Each such
// thing is soon over.
bool is_pinned(const Resident& process, const InFlight& in_flight, const ActiveWaves& waves);

}  // namespace vproc
