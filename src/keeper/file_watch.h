// On a farm of several machines, a child of the keeper's traces the frame, and holds it at each call on a
// path. It gives those calls the guards that an agent gives other programs', by the same walk and the same
// rules.
#pragma once

#include "keeper/start.h"
#include "os/fd.h"

namespace vproc::keeper {

// It sends `keeper` ChildsNews, and takes an Answer for each Question. It ends after the frame, and after its
// last flush.
[[noreturn]] void watch_files(const Start& start, os::Fd keeper, os::Fd command);

// For the frame's command, while it is still root, with the other end of that socket. It waits until it is
// traced. False if it cannot be.
bool be_watched(const os::Fd& watch);

}  // namespace vproc::keeper
