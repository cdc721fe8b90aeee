// What this machine has, as far as this process may use it.
#pragma once

#include <cstdint>

namespace vproc::os {

std::uint32_t usable_cores();
// The physical memory, or the limit of our control group if that is less.
std::uint64_t usable_memory();

}  // namespace vproc::os
