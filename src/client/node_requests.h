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

struct ListRoom {
  static constexpr std::string_view name = "room";
  using Reply = room::Occupancy;
};

}  // namespace vproc::client
