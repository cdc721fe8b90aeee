// The IDs of users and groups, from their names or their numbers. A name may have to be asked of a server.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace vproc::os {

std::optional<std::uint32_t> user_named(const std::string& name);
std::optional<std::uint32_t> group_named(const std::string& name);
std::string name_of_user(std::uint32_t id);  // The number, if this machine knows no name.

}  // namespace vproc::os
