// The calls at which a kept frame on a farm stops for its watch.
#pragma once

#include <sys/ptrace.h>

#include "native/trace/registers.h"

namespace vproc::keeper {

// For the caller and all that it starts. It must have a tracer. False, with errno set, if it fails.
bool add_traps();

// The trapped call, by its number and arguments on x86-64. One of a 32-bit program's that the watch need not
// see has no number.
native::Registers call_in(const __ptrace_syscall_info& trap);

}  // namespace vproc::keeper
