// Runs a test under many seeds. SEED=n replays one with a trace, and RUNS=n sets how many, from SEED if
// given.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

namespace vproc::sim {

struct Seeds {
  std::uint64_t first = 1, count = 1;

  static Seeds fixed(std::uint64_t count) { return {1, count}; }
  static Seeds fresh(std::uint64_t count) { return {std::random_device()(), count}; }
};

// Calls test(seed, trace) until one fails.
template <class Test>
void for_each_seed(Seeds seeds, Test test) {
  const char *chosen = std::getenv("SEED"), *runs = std::getenv("RUNS");
  if (chosen != nullptr) seeds = {std::stoull(chosen), 1};
  if (runs != nullptr) seeds.count = std::stoull(runs);
  for (std::uint64_t run = 0; run < seeds.count && !testing::Test::HasFailure(); ++run) {
    SCOPED_TRACE(testing::Message() << "SEED=" << seeds.first + run);
    test(seeds.first + run, chosen != nullptr && seeds.count == 1);
  }
}

}  // namespace vproc::sim
