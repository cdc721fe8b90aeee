// The jobs that began on this node, and have since sent no process and no file away. Only for those is a
// watch by inotify on a file server true: see process/shared_watches.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "vproc/kernel.h"

namespace vproc::stand_in {

class UnspreadJobs {
 public:
  // One that has no process here has ended.
  void add(JobId job, const Kernel& kernel) {
    if (jobs_.size() >= review_at_) {
      absl::erase_if(jobs_, [&](JobId known) { return !kernel.has_processes(known); });
      review_at_ = 2 * jobs_.size() + 1;
    }
    jobs_.insert(job);
  }
  bool remove(JobId job) { return jobs_.erase(job) != 0; }  // False if it had spread already.
  bool contains(JobId job) const { return jobs_.contains(job); }

 private:
  absl::flat_hash_set<JobId> jobs_;
  std::size_t review_at_ = 0;
};

}  // namespace vproc::stand_in
