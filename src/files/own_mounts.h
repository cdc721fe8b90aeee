// This process's mounts. A reading takes half a millisecond, and waits while anybody on the machine mounts
// anything. So an agent reads them again only after a change.
#pragma once

#include <memory>

#include "os/mountinfo.h"

namespace vproc::files {

// For a process that will neither fork nor enter another mount namespace.
void keep_own_mounts();
OrErrno<std::shared_ptr<const os::Mounts>> own_mounts();  // For any thread.

}  // namespace vproc::files
