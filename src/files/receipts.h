// The file system's part in receipts (streams/receipt.h). These may wait for a file server.
#pragma once

#include <sys/stat.h>

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

// `shared` is null if there is only one machine. Paths start from this thread's StartingPoint.
OrErrno<struct statx> fresh_status(SharedPaths* shared, int folder, const std::string& path);
OrErrno<local::Reply> take_stamps(const local::Stamp& request, SharedPaths* shared);
OrErrno<local::Reply> make_receipt(const local::MakeReceipt& receipt);
OrErrno<local::Reply> stamp_run(const local::StampRun& request, SharedPaths* shared);
OrErrno<local::Reply> unlink_file(const local::Unlink& request, SharedPaths* shared);

}  // namespace vproc::files
