// Sending what this machine has cached for a file server. All of these may wait for that server.
#pragma once

#include <string>

#include "base/errnos.h"
#include "os/fd.h"

namespace vproc::os {

// For reading. ENOENT if the path leads to another file system by now.
OrErrno<Fd> open_folder_on(std::uint64_t device, const std::string& path);
// Returns when no byte that was written to the folder's file system is left to send. It asks nothing of the
// server if there is none. Errors are for those who wrote.
void flush_file_system(const Fd& folder);
// One round trip. It follows the requests of killed programs, such as a `rename`, on the same connection.
void await_server(const Fd& folder);

}  // namespace vproc::os
