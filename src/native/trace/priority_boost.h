// A move is a dozen short turns of daemons, agents and a tracee, and on a busy machine each would wait for a
// tick of the scheduler. Since Linux 6.12, a thread that asks for short slices may go ahead of others when it
// wakes. That needs no privilege, and gives it no more than its share.
#pragma once

#include <sys/types.h>

namespace vproc::native {

void set_hurried(pid_t tid, bool hurried);  // 0 is the caller.

// Hurries the calling thread for as long as there is one of these, even if it is a batch thread.
class PriorityBoost {
 public:
  PriorityBoost();
  PriorityBoost(const PriorityBoost&) = delete;
  ~PriorityBoost();
};

}  // namespace vproc::native
