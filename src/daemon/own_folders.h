// Removes the folders that jobs have to themselves on this machine (spawner/job_view.h): an empty one when no
// agent holds it, and any other once its job has ended.
#pragma once

#include <string>

#include "daemon/sweeper.h"

namespace vproc {

class OwnFolders {
 public:
  OwnFolders(Timers& timers, Ledger& ledger, std::string cluster);

  // False only if the job's /dev/shm is empty. It takes no lock that a user could hold.
  bool may_have_shared_memory(JobId job) const;
  // Whether it has the path's last name. No link is followed.
  bool has_in_shared_memory(JobId job, const std::string& path) const;

 private:
  const std::string cluster_;
  Sweeper sweeper_;
};

}  // namespace vproc
