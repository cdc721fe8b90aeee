// Reads the charter as the store has it. A farm that is upgraded as a whole keeps its store, and with it its
// counts and revocations, so the layout of the previous release is read too.
#pragma once

#include "membership/charter.h"

namespace vproc::membership {

std::optional<Charter> decode_stored_charter(std::string_view record);

}  // namespace vproc::membership
