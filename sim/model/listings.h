// Checks that a listing has every process once, even while they move, and says nothing false.
#pragma once

#include "sim/model/world.h"

namespace vproc::sim {

// `view` is that of the node that was asked, as the call began.
void check_listing(World& world, const Scope& scope, Stamp call, ViewNumber view,
                   const Result<Listing>& answer);
// For a listing taken while all was quiet, which must match the model in every field.
void check_exact_listing(World& world, const Listing& listing);

}  // namespace vproc::sim
