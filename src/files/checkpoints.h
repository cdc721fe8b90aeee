// The file system's part in a need's VP_CHECKPOINT. It may wait for a file server.
#pragma once

#include "files/receipts.h"

namespace vproc::files {

OrErrno<local::Reply> tend_checkpoint(const local::Checkpoint& request, SharedPaths* shared);

}  // namespace vproc::files
