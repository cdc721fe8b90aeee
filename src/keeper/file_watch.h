// On a farm of several machines, a child of the keeper's watches the frame's own copies of the mounts, by
// fanotify. It holds up each opening that the daemon must judge, and flushes each shared file that the frame
// has written, since the last bytes of a mapped one would stay in this machine's cache.
#pragma once

#include "keeper/start.h"
#include "os/fd.h"

namespace vproc::keeper {

// It sends `keeper` ChildsNews, and takes a bool for each Question. It ends, after its last flush, when that
// socket is shut. See run_frame for `init`.
[[noreturn]] void watch_files(const Start& start, os::Fd keeper, os::Fd init);

}  // namespace vproc::keeper
