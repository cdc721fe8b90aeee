// Requests about nodes.
#pragma once

#include <vector>

#include "client/protocol.h"
#include "membership/types.h"
#include "room/protocol.h"

namespace vproc::client {

struct ListNodes {
  static constexpr std::string_view name = "nodes";
  using Reply = std::vector<NodeRow>;
};

// Where a file that a job knows by this path is, for those outside the job.
struct FindJobsFile {
  static constexpr std::string_view name = "find file";
  struct Reply {
    std::string path;  // Empty if only the job can reach it.
    bool is_machines_own = false;
  };
  std::string path;
};

struct ListRoom {
  static constexpr std::string_view name = "room";
  using Reply = room::Occupancy;
};

}  // namespace vproc::client
