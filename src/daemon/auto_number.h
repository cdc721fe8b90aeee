// What a daemon finds for itself when every worker has the same file: its number and its address.
#pragma once

#include "daemon/config.h"

namespace vproc {

inline constexpr std::uint16_t usual_node_port = 7402;  // As in a plan.

// The one from which this machine would call etcd. It sends nothing.
net::Outcome<net::Address> address_that_reaches(const std::vector<std::string>& endpoints,
                                                std::uint16_t port);

// Sets `node` and `claimed_in`. It waits for as long as that takes, and says why on stderr.
net::Outcome<> claim_number(Config& config);

}  // namespace vproc
