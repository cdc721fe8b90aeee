// Programs are forked by a zygote: a helper of the agent's with one thread, little memory and no files. So a
// fork is cheap whatever the agent holds, and never has to close a file on a mount that has stalled.
#pragma once

#include "agent/agent.h"
#include "base/timers.h"

namespace vproc::native {

class Zygote {
 public:
  explicit Zygote(agent::Agent& agent) : agent_(agent) {}

  // Has a child forked, which runs `become_program` on the socket `channel`. If that fails, an errno is sent
  // there instead. The child's monotonic clocks are `clock_lead` ahead of ours.
  OrErrno<void> fork(const os::Fd& channel, Duration clock_lead);

  // The zygote's own main function. It returns when the agent closes its socket.
  static void run(int agent);

 private:
  agent::Agent& agent_;
  os::Fd socket_;
};

}  // namespace vproc::native
