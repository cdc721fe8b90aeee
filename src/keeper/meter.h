// A kept frame as its process 1 sees it, in the frame's own /proc.
#pragma once

#include <sys/types.h>

#include "keeper/protocol.h"

namespace vproc::keeper {

std::vector<pid_t> frames_processes();  // Without the caller.
SignalMask pending_fatal_signals(pid_t process);
bool is_ignoring(pid_t process, int signal);
// Pages that processes share are counted once only if the sum would otherwise exceed `limit`, as that is
// costly.
Reading measure_frame(std::uint64_t limit);

}  // namespace vproc::keeper
