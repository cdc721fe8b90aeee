// What this machine has, as far as this process may use it.
#pragma once

#include <cstdint>

namespace vproc::os {

std::uint32_t usable_cores();
// The physical memory, or the limit of our control group if that is less.
std::uint64_t usable_memory();

struct MemoryNow {
  std::uint64_t total = 0;      // 0 if the kernel does not say.
  std::uint64_t available = 0;  // Without swapping.
};
MemoryNow memory_now();

// A digest of this boot and this network namespace: the same for processes that can share a local socket.
std::uint32_t host_identity();

}  // namespace vproc::os
