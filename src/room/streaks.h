// Tells the matcher how each need has ended on this node, so that it can spare a job a machine that keeps
// failing it. A new matcher is told again of the failures since each job's last success.
#pragma once

#include <map>

#include "room/liaison.h"

namespace vproc::room {

class Streaks {
 public:
  Streaks(Roster& roster, Kernel& kernel, Liaison& liaison);

  void on_ended(JobId job, Status status);

 private:
  Kernel& kernel_;
  Liaison& liaison_;
  std::map<JobId, std::uint32_t> failures_;  // Of the running jobs that have had any here.
  bool was_draining_ = false;
};

}  // namespace vproc::room
