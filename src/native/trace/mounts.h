// The mounts that a real thread sees. Reading them never waits for a file server.
#pragma once

#include <sys/types.h>

#include "mounts/mount.h"

namespace vproc::native {

using mounts::Mount;

// A mount comes after those that it covers. Empty if they cannot be read.
std::vector<Mount> mounts_of(pid_t tid);

}  // namespace vproc::native
