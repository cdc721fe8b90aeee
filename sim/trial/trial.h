// One simulated run.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace vproc::sim {

using Violation = std::optional<std::string>;  // Empty if every promise held.

// From this seed up, the workload dwells on job control, whose races are otherwise one in a million.
inline constexpr std::uint64_t job_control_seeds = 1'000'000'000'000'000;
// From this one up it dwells on subreapers,
inline constexpr std::uint64_t subreaper_seeds = 2 * job_control_seeds;
// and from this one up a node is sick for good, and the others must get on without it.
inline constexpr std::uint64_t sick_node_seeds = 3 * job_control_seeds;
// From this one up, nodes fall silent without end, and every call must be answered all the same.
inline constexpr std::uint64_t churn_seeds = 4 * job_control_seeds;
// From this one up, nodes are often too busy to take a turn, for longer than a lease too.
inline constexpr std::uint64_t busy_seeds = 5 * job_control_seeds;

// A random cluster, workload and schedule of faults, all drawn from `seed`.
Violation run_random_trial(std::uint64_t seed, bool trace);

}  // namespace vproc::sim
