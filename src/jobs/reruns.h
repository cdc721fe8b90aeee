// Runs a detached job again when node failure has killed its first process. The first coordinator does it,
// from the plan on the job's record, so it depends on no client and on no particular node.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "jobs/ledger.h"

namespace vproc {

class Reruns {
 public:
  // Starts a job from the plan of one that has ended, and opens its record. `refused` comes with the reason.
  // After another error it is asked again.
  struct Refusal {
    Error error;
    std::string reason;
  };
  using Start = std::function<tl::expected<JobId, Refusal>(const JobRecord& ended)>;

  // Takes Ledger::on_rerun_owed.
  Reruns(Roster& roster, Timers& timers, Kernel& kernel, Ledger& ledger, Start start);

 private:
  struct Owed {
    std::string plan;
    Ledger::Token question{};
    std::optional<JobRecord> ended;
  };

  void end_what_is_left(const JobRecord& job);
  void start_all();
  bool start(const JobRecord& ended);

  Roster& roster_;
  Kernel& kernel_;
  Ledger& ledger_;
  Start start_;
  std::map<JobId, Owed> owed_;  // In this view.
  std::set<JobId> settled_;     // In this view. Our own word of them may not have reached the ledger yet.
  Timer timer_;
};

}  // namespace vproc
