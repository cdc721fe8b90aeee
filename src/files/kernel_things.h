// Whether things that have no path still exist: abstract sockets, ports and IPC objects.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "vproc/ties.h"

namespace vproc::files {

// The kernel's table of UNIX sockets, which is read once, at the first question.
class OpenSockets {
 public:
  bool has(const Thing& numbered_socket);

 private:
  std::optional<bool> is_unreadable_;
  std::set<std::string> inodes_;
};

bool exists_in_kernel(const Thing& thing);
bool may_be_bound_here(const std::string& path);  // Of a UNIX socket.

}  // namespace vproc::files
