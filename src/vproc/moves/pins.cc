#include "vproc/moves/pins.h"

namespace vproc {

bool is_pinned(const Resident& process, const InFlight& in_flight, const ActiveWaves& waves) {
  return process.changing_group || process.awaits_adoption || process.awaited_kin != 0 ||
         process.unconfirmed_arrivals != 0 ||
         process.state.hold() == ProcessState::Hold::from_running_and_moving ||
         process.next_pproc != nullptr || in_flight.pins(process.pv.pid) || waves.may_have_refused(process);
}

}  // namespace vproc
