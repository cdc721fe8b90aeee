// How a vp inside a job finds its job's cluster. The job inherits VP_CLUSTER, VP_NODE and VP_TICKET, which
// describe the machine where it was submitted. So it also gets VP_FARM, which names the cluster itself, and
// every node listens at a local address that is made of that name.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace vproc::net {

struct Farm {
  std::uint64_t fingerprint = 0;  // Of its credentials.
  Uid daemons_user{};

  std::string address_of(NodeId node) const;
  std::vector<NodeId> nodes_here() const;  // In order. Anyone may have taken such an address.
};

void name_farm_in(std::vector<std::string>& jobs_environment, const Farm& farm);

// The cluster of our job, if one of those three variables is still as the job inherited it.
std::optional<Farm> farm_that_passed_on(std::string_view variable);

}  // namespace vproc::net
