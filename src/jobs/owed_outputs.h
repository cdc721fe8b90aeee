// Every node's list of the outputs of killed needs, whose writes wait for a file server
// (jobs/killed_writes.h). A need of any job that names one of them waits until those have landed.
#pragma once

#include <deque>

#include "frames/survivors.h"
#include "link/post.h"

namespace vproc {

class OwedOutputs {
 public:
  using Digests = std::vector<std::uint64_t>;  // As in Undertaking::outputs.
  using Debtor = std::pair<JobId, NodeId>;

  OwedOutputs(const Roster& roster, Timers& timers, Post& post);

  // These two are for what this node owes. The first goes by the first coordinator, since a stalled server
  // may have every node say so at once.
  void tell_all(JobId job, Digests outputs);
  void tell(const NodeSet& nodes, JobId job, Digests outputs);

  std::vector<Debtor> debtors_of(const WorkingFolder& folder, const room::NeedFiles& files);
  void forget(JobId job, NodeId node);

 private:
  struct Debt {
    JobId job;
    NodeId node = no_node;
    Digests outputs;
  };
  struct News;
  void note(const Debt& debt);
  void pass_on();

  const Roster& roster_;
  Post& post_;
  std::deque<std::pair<Debtor, frames::Remains>> owed_;  // The latest.
  frames::Remains all_;                                  // Of those, and perhaps of some that have gone.
  std::size_t debts_in_all_ = 0;
  std::vector<Debt> to_pass_on_;
  Timer timer_;
};

}  // namespace vproc
