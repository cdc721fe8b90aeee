// Checks what is said of a job: that it has ended, how, and that it stays listed.
#pragma once

#include "jobs/job_record.h"
#include "sim/model/world.h"

namespace vproc::sim {

class Jobs {
 public:
  explicit Jobs(World& world) : world_(world) {}

  void end(JobId job);
  // The ledger has said that its record of the job survives the loss of any node. No run lasts until it
  // expires.
  void list(JobId job) { world_.at(leader_of(job)).listed = world_.tick(); }
  void check_record(JobId job, Stamp call, const Result<JobRecord>& answer);

 private:
  World& world_;
  absl::flat_hash_map<JobId, Status> final_statuses_;
};

}  // namespace vproc::sim
