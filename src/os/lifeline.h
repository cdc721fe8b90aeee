// A pipe by which another process can learn that a daemon and all its programs are gone.
//
// The daemon and each of its spawners hold a writing end, so the reading end hangs up when the last has
// ended. The daemon puts a byte in for each spawner, which takes one out when it has no program left. So a
// pipe that hangs up with a byte in it means that a spawner was killed, and that nobody has seen its programs
// end.
#pragma once

#include <optional>

#include "os/fd.h"

namespace vproc::os {

struct Lifeline {
  Fd held;     // Open for reading and writing.
  Fd watched;  // Open for reading.

  // Empty, with errno set, if it cannot be made.
  static std::optional<Lifeline> make();
  static void add_holder(int held);
  static void remove_holder(int held);
  static bool has_holder(int held);
  // For a pipe that has hung up.
  static bool has_ended_in_order(int watched);
};

}  // namespace vproc::os
