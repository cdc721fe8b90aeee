// The file system's part in receipts (streams/receipt.h). These may wait for a file server.
#pragma once

#include "base/errnos.h"
#include "streams/local_things.h"

namespace vproc::files {

class SharedPaths;

// `shared` is null if there is only one machine. Paths start from this thread's StartingPoint.
OrErrno<local::Reply> take_stamps(const local::Stamp& request, SharedPaths* shared);
OrErrno<local::Reply> make_receipt(const local::MakeReceipt& receipt);

}  // namespace vproc::files
