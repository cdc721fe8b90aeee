#include "native/trace/job_clock.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <fstream>

#include "native/trace/procfs.h"

namespace vproc::native {
namespace {

constexpr Duration least_lead = 1ms;  // NTP keeps wall clocks no closer.

std::uint64_t name_of_our_clock() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  const std::string name = fmt::format("{} {}", boot, procfs::clock_offset(procfs::self).count());
  return XXH3_64bits(name.data(), name.size());
}

}  // namespace

// Being preempted between the two readings can only make the difference smaller.
JobClock our_clock() {
  static const std::uint64_t name = name_of_our_clock();
  JobClock clock{name, Duration::min()};
  for (int tries = 0; tries < 3; ++tries) {
    const Duration wall = std::chrono::system_clock::now().time_since_epoch();
    clock.zero = std::max<Duration>(clock.zero, wall - std::chrono::steady_clock::now().time_since_epoch());
  }
  return clock;
}

Duration lead_of(const JobClock& clock) {
  const JobClock ours = our_clock();
  const Duration lead = ours.zero - clock.zero;
  return clock.name == 0 || clock.name == ours.name || std::chrono::abs(lead) < least_lead ? 0s : lead;
}

}  // namespace vproc::native
