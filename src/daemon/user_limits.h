// How much of a daemon one user may take.
#pragma once

#include <cstddef>

#include "agent/user_limits.h"

namespace vproc {

struct UserLimits {
  // The defaults suit the memory and the descriptors that this process may have.
  static UserLimits of_this_machine();

  // Bytes, for the user's processes, pipes, queued signals and clients. All users together may have twice
  // this.
  std::size_t memory = std::size_t{4} << 30;
  std::size_t connections = 2000;
  agent::UserLimits in_agents;
};

}  // namespace vproc
