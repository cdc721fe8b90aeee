// What a node's host goes by. A node is beside the member of the store whose URL has one of these names.
#pragma once

#include <string>
#include <vector>

namespace vproc::membership {

inline std::vector<std::string> host_names(const std::string& machine, const std::string& address) {
  return {machine, address.substr(0, address.rfind(':'))};
}

}  // namespace vproc::membership
