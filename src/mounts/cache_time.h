// For how long a machine may show shared files as they were, to a program whose calls nobody refreshes.
#pragma once

#include "base/timers.h"
#include "mounts/verdict.h"

namespace vproc::mounts {

inline constexpr Duration usual_cache_time = 60s;  // NFS's, and so that of a mount that is declared like it.

Duration longest_cache_time(const std::vector<Mount>& all, const Declarations& declared);

}  // namespace vproc::mounts
