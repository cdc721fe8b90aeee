// What can be learnt of a parked thread from outside.
#pragma once

#include "native/move/blueprint.h"

namespace vproc::native {

ThreadImage look_at(const Thread& thread);
std::vector<Raw<siginfo_t>> pending_signals(const Tracee& tracee, bool of_process);
// What restart_syscall needs stays in this kernel, so at the destination the original call is made again.
void make_call_restartable(const Tracee& tracee, ThreadImage& image);

}  // namespace vproc::native
