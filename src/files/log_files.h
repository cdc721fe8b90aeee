// The file system's part in a model's log (likeness/model_log.h). These may wait for a file server.
#pragma once

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

OrErrno<local::Reply> append_to_log(const local::AppendToLog& request);
OrErrno<local::Reply> read_log(const local::ReadLog& request, SharedPaths* shared);

}  // namespace vproc::files
