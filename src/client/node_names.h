// Wherever a user may give a node's number, a machine's name will do.
#pragma once

#include <string_view>
#include <vector>

#include "client/protocol.h"
#include "membership/types.h"

namespace vproc::client {

bool is_machine_name(std::string_view word);  // And not a number.

// False for a node that is down, and for a suspect that stands aside. Neither holds anything or is waited
// for.
inline bool is_in_view(const NodeRow& row) { return row.state != NodeState::down && row.since != 0; }

// The nodes of that machine, of which there is at least one. Those best able to take work come first.
Answer<std::vector<NodeRow>> nodes_on(std::string_view name, std::vector<NodeRow> all);

}  // namespace vproc::client
