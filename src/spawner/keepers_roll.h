// A node's keepers (src/keeper) are not its daemon's descendants for long. They are known by their doors.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace vproc::spawner {

inline constexpr std::string_view doors_prefix = "keepers-";  // Of the name of a node's folder of doors.
inline constexpr std::string_view keeper_name = "vpd-frame";

// It removes the doors of those that were killed.
std::vector<pid_t> keepers_in(const std::string& doors);

}  // namespace vproc::spawner
