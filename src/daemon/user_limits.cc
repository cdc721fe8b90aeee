#include "daemon/user_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>

namespace vproc {
namespace {

constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

std::size_t hard_limit_on(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 ? limit.rlim_max : unlimited;
}

// The least memory.max of our control group and those above it.
std::size_t memory_of_control_group() {
  std::size_t least = unlimited;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(3);; group = group.parent_path()) {
      std::ifstream file("/sys/fs/cgroup" / group.relative_path() / "memory.max");
      if (std::size_t bytes = 0; file >> bytes) least = std::min(least, bytes);
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

}  // namespace

UserLimits UserLimits::of_this_machine() {
  // A job may have 200,000 processes, and they may all be here.
  constexpr std::size_t least_memory = std::size_t{512} << 20;
  const auto physical = static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  const std::size_t memory =
      std::min({physical, memory_of_control_group(), hard_limit_on(RLIMIT_DATA), hard_limit_on(RLIMIT_AS)});
  // Most of a machine is for real programs, so all users together get a quarter of it here.
  return {.memory = std::max(memory / 8, least_memory),
          .connections = std::min(UserLimits().connections, hard_limit_on(RLIMIT_NOFILE) / 8)};
}

}  // namespace vproc
