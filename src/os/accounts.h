// The IDs of users and groups, from their names or their numbers. A name may have to be asked of a server.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/errnos.h"

namespace vproc::os {

std::optional<std::uint32_t> user_named(const std::string& name);
std::optional<std::uint32_t> group_named(const std::string& name);
std::string name_of_user(std::uint32_t id);  // The number, if this machine knows no name.

struct Memberships {
  std::uint32_t first = 0;
  std::set<std::uint32_t> all;
};
// The groups that a login would give the user. Empty if this machine does not know them.
OrErrno<std::optional<Memberships>> memberships_of(std::uint32_t user);

}  // namespace vproc::os
