// A hash for Abseil's tables whose keys are given out in order, as PIDs are.
#pragma once

#include <absl/hash/hash.h>

#include <cstdint>

namespace vproc {

// Siblings have neighbouring numbers, and are born, moved and reaped together. So runs of eight get
// neighbouring slots, and share the cache misses. Abseil takes the slot from all but the low 7 bits.
struct SerialHash {
  std::size_t operator()(std::uint32_t serial, std::uint8_t kind = 0) const {
    const std::size_t run = absl::Hash<std::uint64_t>()(std::uint64_t{kind} << 32 | serial >> 3);
    return run ^ (serial & 7) * 0b1000'0001;
  }
};

}  // namespace vproc
