// Hides a machine's local places from a job that was submitted on another: docs/machines.md.
//
// A walk that reaches one sends its process home, so the cover is for what no walk sees: a link that is
// turned between the walk and the call, or a program with a root of its own.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "os/fd.h"

namespace vproc::spawner {

// These are for root, in a job's own mount namespace. They set errno.
// The mount below `place` goes on getting the machine's new mounts, and passes none of ours back.
bool cover(std::string_view place, const os::Fd& with);
// Each with an empty, read-only folder that only root may enter. One that the machine lacks needs none.
bool cover_local_places(const std::vector<std::string>& places);

}  // namespace vproc::spawner
