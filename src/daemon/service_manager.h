// What the daemon tells systemd, by the protocol of sd_notify(3).
#pragma once

#include <chrono>

namespace vproc {

// Asks not to be killed for that long, whatever the unit's TimeoutStopSec. Outside a service it does nothing.
void ask_for_time_to_stop(std::chrono::nanoseconds time);

}  // namespace vproc
