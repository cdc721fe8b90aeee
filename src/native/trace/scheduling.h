// How a thread has asked to be scheduled, and what else of its own it keeps through an execve.
#pragma once

#include <sched.h>

#include <cstdint>
#include <string>

namespace vproc::native {

inline constexpr int io_priority_of_thread = 1;  // <linux/ioprio.h> is not valid C++.
inline constexpr int programs_niceness = 10;     // Above their caller's, so that they yield to the daemon.

struct Scheduling {
  int policy = SCHED_OTHER, priority = 0;
  std::string processors;  // A cpu_set_t. Empty if they are the agent's, and so will be the next agent's.
  int io_priority = 0;     // 0 if it is the agent's.
  std::uint32_t personality = 0;

  bool operator==(const Scheduling&) const = default;
  static Scheduling of(pid_t tid);
  // To the calling thread. Gives zero, or an errno negated.
  long apply() const;
};

}  // namespace vproc::native
