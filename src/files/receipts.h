// The file system's part in receipts (frames/pledge.h). These may wait for a file server.
#pragma once

#include <sys/stat.h>

#include <set>

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

// `shared` is null if there is only one machine. Paths start from this thread's StartingPoint.
OrErrno<struct statx> fresh_status(SharedPaths* shared, int folder, const std::string& path);
OrErrno<std::set<std::string>> names_in(int start, const std::string& folder);
OrErrno<local::Reply> take_stamps(const local::Stamp& request, SharedPaths* shared);
OrErrno<local::Reply> make_receipt(const local::MakeReceipt& receipt, int more_flags = 0);
OrErrno<local::Reply> make_claim(const local::Claim& claim);
OrErrno<local::Reply> unlink_file(const local::Unlink& request, SharedPaths* shared);

}  // namespace vproc::files
