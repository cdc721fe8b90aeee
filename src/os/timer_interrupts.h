// A timer takes effect only when an interrupt of its processor counts it, which may be late by any time, as
// in a virtual machine.
#pragma once

namespace vproc::os {

// Blocks until every timer of this cgroup's processes that was due at the call has been counted. False if
// that cannot be made sure of.
bool await_timer_interrupts();

}  // namespace vproc::os
