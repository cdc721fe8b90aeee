// The common calls on paths, and private mappings of data. Nearly all of them need the screen and no handler.
// So they are asked, where there is a listener, and those that only look can be let by unseen.
#pragma once

#include <vector>

#include "native/trace/filter.h"
#include "native/trace/registers.h"

namespace vproc::native {

bool is_light_call(const Registers& call);
// Has `filter` ask about the light calls that it would trap, or let them by, as far as `traps` allows.
std::vector<sock_filter> lighten(std::vector<sock_filter> filter, const Traps& traps);

}  // namespace vproc::native
