// What a running program has come to rely on in its machine.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace vproc::native {

struct Platform {
  // Libraries choose their instructions once, at the start, so a destination must have all of these.
  std::array<std::uint32_t, 7> features{};
  // The registers that the kernel saves, which are also in the frames of running signal handlers.
  std::uint64_t saved_registers = 0;
  std::uint32_t save_area_size = 0;
  std::string boot;  // Differs between machines, whose monotonic clocks are unrelated.

  static const Platform& here();
  // Throws Refusal unless a program that has run on `source` can go on here.
  void require_all_of(const Platform& source) const;
};

}  // namespace vproc::native
