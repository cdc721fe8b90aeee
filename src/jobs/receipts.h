// What the ledger does for the needs that have outputs (frames/outcomes.h). A coordinator also removes a
// job's folder of receipts and checkpoints, when the record of its last attempt expires.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "frames/outcomes.h"
#include "jobs/ledger.h"

namespace vproc {

class Receipts {
 public:
  // Takes what frames::Outcomes does, and Ledger::on_expired.
  Receipts(Kernel& kernel, Ledger& ledger, FileSystem& files);

 private:
  void keep_output(JobId job, std::function<void()> kept);
  void remove_at_end(const Job& job, const local::Checkpoint& folder);
  void remove_next();

  Ledger& ledger_;
  FileSystem& files_;
  frames::Outcomes outcomes_;
  std::deque<JobId> with_lasting_output_;            // The latest whose records are known to say so.
  std::map<JobId, std::set<std::string>> loose_;     // Checkpoints that no folder of their job's holds.
  std::deque<std::pair<Job, std::string>> expired_;  // Folders and their owners. The first is being removed.
  Lifetime lifetime_;
};

}  // namespace vproc
