// Makes the folders that a shot's files go in. It may wait for a file server.
#pragma once

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

// `shared` is null if there is only one machine. The path starts from this thread's StartingPoint.
OrErrno<local::Reply> provide_folder(const local::ProvideFolder& request, SharedPaths* shared);

}  // namespace vproc::files
