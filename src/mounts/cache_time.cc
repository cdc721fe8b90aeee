#include "mounts/cache_time.h"

#include <algorithm>

#include "base/numbers.h"

namespace vproc::mounts {
namespace {

constexpr Duration slack_of_cache = 100ms;  // The kernel counts in ticks.

// Linux lists such an option only if it differs from the default.
Duration time_given_by(const Mount& mount, std::string_view setting) {
  for (const std::string_view option : mount.options) {
    if (!option.starts_with(setting)) continue;
    if (const auto seconds = parse_number<std::uint32_t>(option.substr(setting.size()))) return 1s * *seconds;
  }
  return usual_cache_time;
}

}  // namespace

Duration longest_cache_time(const std::vector<Mount>& all, const Declarations& declared) {
  Duration longest{};
  for (const Mount& mount : all) {
    if (declared.is_unchanging(mount.path) ||
        judge_as_counted(mount, declared).coherence != Coherence::refreshable)
      continue;
    longest = std::max({longest, time_given_by(mount, "acregmax="), time_given_by(mount, "acdirmax=")});
  }
  return longest == Duration() ? longest : longest + slack_of_cache;
}

}  // namespace vproc::mounts
