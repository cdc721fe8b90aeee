// Keeps a job from ending while this node has output of its that an exit or a move has copied to another.
//
// The process that answers for that output may die with the other node. Ours is then the only copy, and a
// client that was away would come back to a finished job, and leave without it.
#pragma once

#include <absl/container/btree_map.h>

#include "link/roster.h"
#include "vproc/process/debts.h"
#include "vproc/process/job_notices.h"
#include "vproc/process/presences.h"
#include "vproc/process/resident.h"

namespace vproc {

class KeptJobs {
 public:
  KeptJobs(const Roster& roster, Presences& presences, Debts& debts, JobNotices& job_notices);

  // The debt of `process` has been copied to `carrier`.
  void keep(Resident& process, NodeId carrier);
  // The process has ended, and its debt has found nobody to carry it.
  void keep_until_safe(Resident& process);
  // The job has a presence here. This holds for the exits that the SIGKILL causes, too.
  void on_job_killed(JobId job);

  std::size_t size() const { return jobs_.size(); }

  void on_view(const ViewChange& change);

 private:
  struct Kept {
    Presence* presence = nullptr;
    Debt debt = 0, awaited = 0;
    NodeSet carriers;
    bool has_lost_carrier = false;
  };

  void review(JobId job);

  const Roster& roster_;
  Presences& presences_;
  Debts& debts_;
  JobNotices& job_notices_;
  absl::btree_map<JobId, Kept> jobs_;
};

}  // namespace vproc
