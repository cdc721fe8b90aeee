// What a daemon logs when it finds one of its invariants broken, just before it aborts.
#pragma once

#include <string>
#include <vector>

#include "node/node.h"

namespace vproc {

// A line for `message`, and with a node, lines for who it is and for its latest events.
std::vector<std::string> crash_report(const std::string& message, Node* node);

}  // namespace vproc
