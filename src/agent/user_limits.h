// What one user may make a node hold.
#pragma once

#include <cstddef>
#include <cstdint>

namespace vproc::agent {

struct UserLimits {
  std::size_t agents = 256;     // And a few more, which are used only for files.
  std::size_t files = 16'384;   // That the user's managed shells have open, besides a few for each process.
  std::uint64_t processes = 0;  // Real ones and threads, on the machine. 0 means half of its PIDs.
};

}  // namespace vproc::agent
