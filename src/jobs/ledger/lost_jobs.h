// On the first coordinator, for one term, once it has loaded the records: finishes those that a dead node was
// to finish.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "jobs/ledger/flush.h"
#include "jobs/ledger/in_steps.h"
#include "jobs/ledger/record_table.h"
#include "jobs/ledger/submitter.h"

namespace vproc::ledger {

class LostJobs {
 public:
  // `examined` is told of each unfinished job that a node's death may have hurt.
  LostJobs(Context& context, const RecordTable& record_table, Submitter& submitter, Flush& flush,
           std::function<void(const JobRecord&)> examined);

  void examine_all();            // After a death.
  void examine_soon(JobId job);  // For news that may be older than the last death.

  std::size_t size() const {
    return unexamined_.size() + sought_.size() + watched_.size() + findings_.size();
  }

 private:
  enum class Finding : std::uint8_t { leaderless, empty };
  using Findings = std::map<JobId, Finding>;

  void examine(JobId job);
  void look_for_leader(JobId job);
  void watch(const JobRecord& record);
  void note(JobId job, Finding finding);
  void open_inquest();
  void conclude(JobId job, Finding finding);
  void recall(const JobRecord& record, JobRecord verdict);

  Context& context_;
  const RecordTable& record_table_;
  Submitter& submitter_;
  Flush& flush_;
  std::function<void(const JobRecord&)> examined_;
  InSteps<JobId> unexamined_;
  std::set<JobId> sought_;   // Their first processes are being looked for.
  std::set<JobId> watched_;  // Until no process is left.
  Findings findings_;        // For the next inquest.
  Timer inquest_timer_;
  Lifetime lifetime_;
};

}  // namespace vproc::ledger
