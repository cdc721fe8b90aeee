// What a node's host goes by. A node is beside the member of the store whose URL has one of these names.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "link/roster.h"

namespace vproc::membership {

inline std::vector<std::string> host_names(const std::string& machine, const std::string& address) {
  return {machine, address.substr(0, address.rfind(':'))};
}

inline bool share_a_host(const Member& one, const Member& other) {
  const std::vector<std::string> names = host_names(one.machine, one.address);
  return std::ranges::find_first_of(names, host_names(other.machine, other.address)) != names.end();
}

}  // namespace vproc::membership
