// The charter as the store has it. In every build it begins with the number of its writer's protocol.
#pragma once

#include "membership/charter.h"

namespace vproc::membership {

std::string encode_stored_charter(const Charter& charter);
std::optional<Charter> decode_stored_charter(std::string_view record);

}  // namespace vproc::membership
