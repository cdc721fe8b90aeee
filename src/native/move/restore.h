// Turns a process that has just executed the right binary into the copy of a snapshot.
#pragma once

#include "native/move/blueprint.h"
#include "native/trace/injector.h"

namespace vproc::native {

// How far the copy's monotonic clock must be ahead of this daemon's, to go on from where it was.
Duration clock_lead_for(const Snapshot& snapshot);

void require_memory(std::uint64_t bytes);  // Throws Refusal if this machine lacks it.

// Sets the interval timers, `elapsed` after they were read.
void add_timers(CallTable& table, const Snapshot& snapshot, Duration elapsed);

// Leaves every thread parked. Throws Refusal.
Task restore(Process& process, const Blueprint& blueprint);
// The same, from an outline. Once all the memory has come, `furnish` must put the rest in the place of
// `blueprint`, and give the process its descriptors and its filter.
Task restore_ahead(Process& process, const Blueprint& blueprint, std::function<Task(Injector&)> furnish);

}  // namespace vproc::native
