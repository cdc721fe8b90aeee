// Whether a process must stay on this node just now.
#pragma once

#include "vproc/process/in_flight.h"
#include "vproc/waves/active_waves.h"

namespace vproc {

// Each of these keeps state on this node that does not travel, and is soon over.
inline bool is_pinned(const Resident& process, const InFlight& in_flight, const ActiveWaves& waves) {
  return process.changing_group || process.state.hold() == ProcessState::Hold::from_running_and_moving ||
         process.next_pproc != nullptr || in_flight.pins(process.pv.pid) || waves.may_have_refused(process);
}

}  // namespace vproc
