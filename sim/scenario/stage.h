// Performs a scenario. The model checks every promise throughout, besides what the scenario itself expects.
#pragma once

#include "sim/scenario/script.h"
#include "sim/trial/trial.h"

namespace vproc::sim {

// The seed varies the timing. An even seed also strikes with a random fault after a random message, and then
// only the model's checks apply.
Violation perform(const Scenario& scenario, std::uint64_t seed, bool trace);

}  // namespace vproc::sim
