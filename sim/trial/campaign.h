// Many runs, over all the cores. Each worker is a process, so a broken invariant, a crash or an endless loop
// costs one run and names its seed.
#pragma once

#include <functional>

#include "sim/trial/trial.h"

namespace vproc::sim {

struct Campaign {
  std::uint64_t first_seed = 1;
  std::uint64_t runs = 1;
  unsigned workers = 1;
  std::uint64_t max_failures = 10;  // It stops early after this many.
  unsigned cpu_seconds_a_run = 60;
};

// Prints each failure as it comes, and returns their number. The workers' counts of rare branches are added
// to this process's.
std::uint64_t run_campaign(const Campaign& campaign, const std::function<Violation(std::uint64_t seed)>& run);

}  // namespace vproc::sim
