// Linux goes on giving an open folder its old path after another machine has renamed it, until somebody here
// looks it up by the new one.
#pragma once

#include "files/shared_paths.h"

namespace vproc::files {

// Makes the path that /proc and getcwd give the folder true, or marked as removed. ESTALE if it cannot be
// found near its old place. It may wait for a file server. See anchor.cc.
OrErrno<void> renew_name(SharedPaths& shared, int folder);

}  // namespace vproc::files
