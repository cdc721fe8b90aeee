// Who wants to hear when a writer closes a file. Linux tells that only among a process's descriptors.
#pragma once

#include <cstdint>
#include <set>

namespace vproc::os {

inline constexpr std::uint64_t any_inode = 0;

// The inodes of the files and folders that inotify or fanotify watches for that. Only root sees other users'
// watches, so anybody else gets `any_inode`.
std::set<std::uint64_t> find_close_watches();

}  // namespace vproc::os
