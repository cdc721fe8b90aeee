// How a thread has asked to be scheduled.
#pragma once

#include <sched.h>

#include <string>

namespace vproc::native {

struct Scheduling {
  int policy = SCHED_OTHER, priority = 0;
  std::string processors;  // A cpu_set_t. Empty if they are the agent's, and so will be the next agent's.

  static Scheduling of(pid_t tid);
  // To the calling thread. Gives zero, or an errno negated.
  long apply() const;
};

}  // namespace vproc::native
