// What a real program is using of its machine's own, read from /proc.
#pragma once

#include "ties/places.h"
#include "vproc/ties.h"

namespace vproc::native {

class Process;

Surroundings surroundings_of(const Process& process, const ties::Places& places,
                             bool has_just_executed = false);

bool is_written(pid_t pid, int fd);  // Whether the descriptor is open for writing.

}  // namespace vproc::native
