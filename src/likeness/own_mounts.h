// What jobs have mounted on this node. No other node shows it, so none of such a job's processes leaves.
#pragma once

#include "vproc/kernel.h"

namespace vproc::likeness {

class OwnMounts {
 public:
  OwnMounts(Timers& timers, const Kernel& kernel)
      : kernel_(kernel), sweep_timer_(timers, [this] { sweep(); }) {}

  // `path` is one of the job's mounts here, or empty if none is left. They end with `agent`, which is
  // therefore kept for as long as the job has processes here.
  void note(JobId job, std::string path, std::shared_ptr<void> agent);
  std::optional<std::string> objection_to_leaving(JobId job) const;

 private:
  struct Mounted {
    std::string path;
    std::shared_ptr<void> agent;
  };

  void sweep();

  const Kernel& kernel_;
  std::map<JobId, Mounted> jobs_;
  Timer sweep_timer_;
};

}  // namespace vproc::likeness
