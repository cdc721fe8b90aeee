// Removes the folders that jobs have to themselves on this machine (spawner/job_view.h): an empty one when no
// agent holds it, and any other once its job has ended. It goes by what it finds, so it also clears up after
// a daemon that has crashed.
#pragma once

#include <future>
#include <set>

#include "base/lifetime.h"
#include "jobs/ledger.h"

namespace vproc {

class OwnFolders {
 public:
  OwnFolders(Timers& timers, Ledger& ledger, std::string cluster);

  // False only if the job's /dev/shm is empty. It takes no lock that a user could hold.
  bool may_have_shared_memory(JobId job) const;

 private:
  void sweep();

  Ledger& ledger_;
  const std::string cluster_;
  std::set<JobId> awaited_, ended_;
  std::future<std::set<JobId>> sweeping_;  // Gives the jobs whose folders no agent holds, and are not empty.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace vproc
