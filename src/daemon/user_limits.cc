#include "daemon/user_limits.h"

#include <sys/resource.h>

#include <algorithm>
#include <limits>

#include "os/machine.h"

namespace vproc {
namespace {

constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

std::size_t hard_limit_on(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 ? limit.rlim_max : unlimited;
}

}  // namespace

UserLimits UserLimits::of_this_machine() {
  // A job may have 200,000 processes, and they may all be here.
  constexpr std::size_t least_memory = std::size_t{512} << 20;
  const std::size_t memory =
      std::min({std::size_t{os::usable_memory()}, hard_limit_on(RLIMIT_DATA), hard_limit_on(RLIMIT_AS)});
  // Most of a machine is for real programs, so all users together get a quarter of it here.
  return {.memory = std::max(memory / 8, least_memory),
          .connections = std::min(UserLimits().connections, hard_limit_on(RLIMIT_NOFILE) / 8)};
}

}  // namespace vproc
