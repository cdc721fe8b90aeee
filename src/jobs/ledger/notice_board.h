// Puts this node's notices on their jobs' records.
#pragma once

#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class NoticeBoard {
 public:
  // Takes KernelHooks::noticed and perhaps_lost, and adds a notice for each process that KernelHooks::lost
  // names.
  NoticeBoard(Context& context, Submitter& submitter);

  std::size_t size() const { return unstored_.size(); }

 private:
  using Key = std::pair<JobId, Notice>;

  void submit(JobId job, const Notice& notice, std::function<void()> stored);

  Submitter& submitter_;
  // Many processes may give rise to one notice at once, and it is submitted once for them all.
  std::map<Key, std::vector<std::function<void()>>> unstored_;
};

Notice killed_with(NodeId node);
Notice probably_killed_with(NodeId node);
// With one of those. No user can cause that, and a failed rack brings thousands.
bool only_tells_of_failed_node(const JobRecord& news);

}  // namespace vproc::ledger
