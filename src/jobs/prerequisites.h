// Holds an attempt's first process back until the jobs of its `vp run --after` have ended as it asks, and the
// gate lets it begin. That process is an ordinary managed one, so it can be signalled, and moved by a drain.
// Its node does the looking.
//
// Invariant: the job does nothing until its record says that it has begun. So one that is lost before that
// can be replaced, though it has no retries.
#pragma once

#include <map>
#include <optional>

#include "jobs/gate.h"
#include "jobs/ledger.h"

namespace vproc {

class Prerequisites {
 public:
  Prerequisites(Timers& timers, Kernel& kernel, Ledger& ledger, const Gate& gate)
      : timers_(timers), kernel_(kernel), ledger_(ledger), gate_(gate) {}

  // Whether the job may begin, or must give up. Until that is known it gives nothing, and `first` is woken
  // then. `script_copy` is put on record first, if the attempt was to take one.
  std::optional<bool> poll(Vproc& first, std::string_view directory, std::string_view script_copy);

 private:
  struct Watch {
    Pid process;
    std::string directory, script_copy;
    std::optional<JobRecord> own;
    std::vector<Prerequisite> after;  // Each names the latest attempt that is known.
    std::set<JobId> called_off;       // Those whose own prerequisites have been added to these.
    std::size_t next = 0;
    std::size_t met = 0;  // Looks in a row that have found a prerequisite met.
    std::optional<Instant> first_barred;
    std::optional<bool> verdict;
    std::optional<Timer> pause;
  };

  void step(JobId job);
  void on_own_record(JobId job, const Result<JobRecord>& record);
  void on_prerequisite(JobId job, const Result<JobRecord>& record);
  void go_to_gate(JobId job);
  void note_bar(Watch& watch, const std::string& reason);
  void refuse(JobId job, std::string_view reason);
  void decide(const JobRecord& news);
  void tell(JobId job, bool may_begin);

  Timers& timers_;
  Kernel& kernel_;
  Ledger& ledger_;
  const Gate& gate_;
  std::map<JobId, Watch> watches_;  // Each has one question or its pause under way, and only that ends it.
};

// A phrase for `waiting_for`.
std::string describe_prerequisites(const JobRecord& job);

}  // namespace vproc
