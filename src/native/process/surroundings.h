// What a real program is using of its machine's own, read from /proc.
#pragma once

#include "ties/places.h"
#include "vproc/ties.h"

namespace vproc::native {

class Process;

Surroundings surroundings_of(const Process& process, const ties::Places& places,
                             bool has_just_executed = false);
// A local path that ties a new program for its whole life: a place where it is told to find libraries, or an
// argument that names nothing yet, such as a pattern. Any other argument ties it while the file lasts.
std::string lasting_path_given_to(const Process& process, const ties::Places& places);
// For a path in a local place.
Thing file_at(std::string path);

bool is_written(pid_t pid, int fd);  // Whether the descriptor is open for writing.

}  // namespace vproc::native
