// The bound on one step of a shell, which nothing can interrupt.
#pragma once

#include <cstddef>
#include <utility>

#include "shell/error.h"

namespace vproc::shell {

// Counts the work of one step. A unit is about 30 ns, as is an instruction or a unit of a slice's fuel.
// It is counted and not timed, so that a script gives the same answer however busy its node is.
//
// The rule: a loop whose length a script controls either runs a piece in each step, or is linear in one
// string at the speed of memcpy, or adds its cost here before it runs.
class Effort {
 public:
  static constexpr std::size_t most = std::size_t{1} << 23;

  // Both throw ShellError once the step has done too much.
  void add(std::size_t units) {
    units_ += units;
    if (units_ > most) [[unlikely]]
      raise_error("the command is too costly: give it less at a time");
  }
  void add_scan(std::size_t bytes) { add(bytes / 16); }  // For a loop that looks at each byte.

  std::size_t take() { return std::exchange(units_, 0); }

 private:
  std::size_t units_ = 0;
};

}  // namespace vproc::shell
