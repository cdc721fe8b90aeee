// One of something for each end of a pipe.
#pragma once

#include <array>

#include "streams/file_system.h"

namespace vproc::streams {

template <class T>
struct BySide {
  T in{}, out{};
  T& operator[](Direction side) { return side == Direction::in ? in : out; }
  const T& operator[](Direction side) const { return side == Direction::in ? in : out; }
};
inline constexpr std::array both_sides{Direction::in, Direction::out};

}  // namespace vproc::streams
