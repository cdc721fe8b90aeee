#include "client/limits.h"

#include <sys/resource.h>

#include <algorithm>

namespace vproc::client {

std::vector<ResourceLimit> own_limits() {
  std::vector<ResourceLimit> limits;
  for (int resource = 0; resource < RLIMIT_NLIMITS; ++resource) {
    rlimit limit{};
    if (getrlimit(static_cast<__rlimit_resource>(resource), &limit) != 0) continue;
    limits.push_back({resource, limit.rlim_cur, limit.rlim_max});
  }
  return limits;
}

std::vector<ResourceLimit> limits_unlike_own(const std::vector<ResourceLimit>& wanted) {
  std::vector<ResourceLimit> unlike;
  for (const ResourceLimit& own : own_limits()) {
    const auto limit = std::ranges::find(wanted, own.resource, &ResourceLimit::resource);
    if (limit == wanted.end() || limit->soft > limit->hard) continue;
    if (limit->soft != own.soft || limit->hard != own.hard) unlike.push_back(*limit);
  }
  return unlike;
}

}  // namespace vproc::client
