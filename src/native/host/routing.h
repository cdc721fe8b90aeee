#pragma once

#include "native/host/services.h"

namespace vproc::stand_in {

// Has what agents, other nodes and the core say about real programs brought to their stand-ins.
void route_messages(Services& services);
void route_signals(Services& services);

}  // namespace vproc::stand_in
