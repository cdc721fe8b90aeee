// Whether things that have no path still exist: abstract sockets, ports and IPC objects.
#pragma once

#include "vproc/ties.h"

namespace vproc::files {

bool exists_in_kernel(const Thing& thing);
bool may_be_bound_here(const std::string& path);  // Of a UNIX socket.

}  // namespace vproc::files
