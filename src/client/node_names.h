// Wherever a user may give a node's number, a machine's name will do.
#pragma once

#include <string_view>
#include <vector>

#include "client/protocol.h"
#include "membership/types.h"

namespace vproc::client {

bool is_machine_name(std::string_view word);  // And not a number.

// The nodes of that machine, of which there is at least one. Those best able to take work come first.
Answer<std::vector<NodeRow>> nodes_on(std::string_view name, std::vector<NodeRow> all);

}  // namespace vproc::client
