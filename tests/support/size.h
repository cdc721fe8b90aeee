// NODES=n runs a test of a large farm at that size.
#pragma once

#include <cstdlib>
#include <string>

namespace vproc::sim {

inline int chosen_size(int usual) {
  const char* chosen = std::getenv("NODES");
  return chosen != nullptr ? std::stoi(chosen) : usual;
}

}  // namespace vproc::sim
