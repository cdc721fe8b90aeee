// Requests about nodes.
#pragma once

#include <vector>

#include "client/protocol.h"
#include "membership/types.h"

namespace vproc::client {

struct ListNodes {
  static constexpr std::string_view name = "nodes";
  using Reply = std::vector<NodeRow>;
};

}  // namespace vproc::client
