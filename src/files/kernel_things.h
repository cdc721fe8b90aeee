// Whether things that have no path still exist: abstract sockets, ports and IPC objects.
#pragma once

#include "vproc/ties.h"

namespace vproc::files {

bool exists_in_kernel(const Thing& thing);
// Whether some socket has that name, or path.
bool is_bound(std::string_view socket);

}  // namespace vproc::files
