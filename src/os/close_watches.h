// Who wants to hear when a writer closes a file. Linux tells that only among a process's descriptors.
#pragma once

#include <cstdint>
#include <set>

namespace vproc::os {

// The inodes of the files and folders that inotify or fanotify watches for that, in every process that we may
// see.
std::set<std::uint64_t> find_close_watches();

}  // namespace vproc::os
